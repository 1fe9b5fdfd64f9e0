#pragma once

#include <deque>

#include "map/job/job_queue.h"

namespace flockfork {

// Tasks of a JobQueue whose outcomes are received in the order of their submission. One thread at a
// time can submit, and one can receive.
class OrderedTasks {
 public:
  explicit OrderedTasks(JobQueue& queue) : queue_(queue) {}

  void SubmitTask(TaskClass task_class, TaskPayload payload) {
    auto slot = std::make_shared<Slot>(Slot{.input_bytes = payload.CountBytes()});
    queue_.UpdateCondition([&] {
      slots_.push_back(slot);
      input_bytes_ += slot->input_bytes;
    });
    queue_.SubmitTask(task_class, std::move(payload), [slot, &queue = queue_](ReceivedTask task) {
      queue.UpdateCondition([&] { slot->task = std::move(task); });
    });
  }

  // Waits until the unreceived tasks have less than `limit_bytes` of input.
  absl::Status WaitForInputSpace(uint64_t limit_bytes) const {
    return queue_.WaitForCondition([&] { return input_bytes_ < limit_bytes; });
  }

  absl::StatusOr<ReceivedTask> ReceiveTask() {
    FF_RETURN_IF_ERROR(queue_.WaitForCondition(
        [this] { return !slots_.empty() && slots_.front()->task.has_value(); }));
    std::shared_ptr<Slot> slot;
    queue_.UpdateCondition([&] {
      slot = slots_.front();
      slots_.pop_front();
      input_bytes_ -= slot->input_bytes;
    });
    return *std::move(slot->task);
  }

 private:
  struct Slot {
    uint64_t input_bytes = 0;
    std::optional<ReceivedTask> task;
  };

  JobQueue& queue_;
  std::deque<std::shared_ptr<Slot>> slots_;
  uint64_t input_bytes_ = 0;
};

}  // namespace flockfork
