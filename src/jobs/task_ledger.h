#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

namespace flockfork {

// The tasks of a job whose outputs have not arrived, and their numbers in the current queue. Task
// IDs count from 0, and stay the same in every queue.
class TaskLedger {
 public:
  // Returns the task's ID.
  uint64_t AddTask(uint64_t input_bytes) {
    pending_bytes_ += input_bytes;
    input_bytes_by_task_.emplace(next_task_id_, input_bytes);
    return next_task_id_++;
  }

  // Returns the oldest pending task that the current queue lacks, and gives it the next number.
  std::optional<uint64_t> TakeUnsentTask() {
    if (!HasUnsentTask()) return std::nullopt;
    return sent_task_ids_.emplace_back(FindUnsentTask()->first);
  }

  // Returns the ID of the queue's task `queue_index`, or std::nullopt if that is not pending.
  std::optional<uint64_t> RemoveTask(uint64_t queue_index) {
    if (queue_index >= sent_task_ids_.size()) return std::nullopt;
    const auto entry = input_bytes_by_task_.extract(sent_task_ids_[queue_index]);
    if (entry.empty()) return std::nullopt;
    pending_bytes_ -= entry.mapped();
    return entry.key();
  }

  // Makes all pending tasks unsent.
  void ResetQueue() { sent_task_ids_.clear(); }

  bool HasUnsentTask() const { return FindUnsentTask() != input_bytes_by_task_.end(); }
  bool HasPendingTask() const { return !input_bytes_by_task_.empty(); }
  uint64_t GetPendingBytes() const { return pending_bytes_; }
  uint64_t GetNextTaskId() const { return next_task_id_; }

 private:
  std::map<uint64_t, uint64_t>::const_iterator FindUnsentTask() const {
    return sent_task_ids_.empty() ? input_bytes_by_task_.begin()
                                  : input_bytes_by_task_.upper_bound(sent_task_ids_.back());
  }

  std::map<uint64_t, uint64_t> input_bytes_by_task_;
  std::vector<uint64_t> sent_task_ids_;  // Indexed by the task's number in the current queue.
  uint64_t pending_bytes_ = 0;
  uint64_t next_task_id_ = 0;
};

}  // namespace flockfork
