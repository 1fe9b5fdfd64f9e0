#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

namespace flockfork {

// The tasks of a job whose outputs have not arrived, and their numbers in the current queue. Task
// IDs count from 0, and stay the same in every queue.
class TaskLedger {
 public:
  // Returns the task's ID.
  uint64_t AddTask(bool is_urgent) {
    unsent_tasks_.insert({!is_urgent, next_task_id_});
    return next_task_id_++;
  }

  // Returns the oldest pending task that the current queue lacks, and gives it the next number.
  // Urgent tasks come first.
  std::optional<uint64_t> TakeUnsentTask() {
    if (!HasUnsentTask()) return std::nullopt;
    const Task task = unsent_tasks_.extract(unsent_tasks_.begin()).value();
    sent_tasks_.emplace(next_queue_index_++, task);
    return task.id;
  }

  // Returns the ID of the queue's task `queue_index`, or std::nullopt if that is not pending.
  std::optional<uint64_t> RemoveTask(uint64_t queue_index) {
    const auto entry = sent_tasks_.extract(queue_index);
    return entry.empty() ? std::nullopt : std::optional(entry.mapped().id);
  }

  // Makes all pending tasks unsent.
  void ResetQueue() {
    for (const auto& [queue_index, task] : sent_tasks_) unsent_tasks_.insert(task);
    sent_tasks_.clear();
    next_queue_index_ = 0;
  }

  bool HasUnsentTask() const { return !unsent_tasks_.empty(); }
  bool HasPendingTask() const { return HasUnsentTask() || !sent_tasks_.empty(); }
  uint64_t GetNextTaskId() const { return next_task_id_; }

 private:
  struct Task {
    bool can_wait = false;
    uint64_t id = 0;

    auto operator<=>(const Task&) const = default;
  };

  std::set<Task> unsent_tasks_;
  std::map<uint64_t, Task> sent_tasks_;  // By the task's number in the current queue.
  uint64_t next_queue_index_ = 0;
  uint64_t next_task_id_ = 0;
};

}  // namespace flockfork
