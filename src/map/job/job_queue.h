#pragma once

#include <memory>

#include "flockfork.h"
#include "guest/malloc_ptr.h"
#include "map/input/task_payload.h"
#include "map/task_output.h"

namespace flockfork {

// The outcome of a task. Receiving into it again reuses its buffer.
struct ReceivedTask {
  uint64_t task_id = 0;
  absl::Status failure;  // Aborted if the program failed on this task.
  TaskOutput output;     // Refers to `buffer`.
  ff_task_run run{};
  guest::MallocPtr<char> buffer;
  size_t buffer_bytes = 0;
};

// A job's task queue in this host's daemon. Its clones end with it. One thread at a time
// can submit, and one can receive.
class JobQueue {
 public:
  // `batch_base_count` is as for TaskCutter.
  absl::Status OpenQueue(uint32_t clone_count, uint64_t batch_base_count);
  const ff_task_queue_address& GetAddress() const { return address_; }
  absl::Status AttachFork(const std::string& fork_id);

  // The outputs of later tasks include their files.
  void EnableFileCollection() { collects_files_ = true; }

  // Waits while the queue is full.
  absl::Status SubmitTask(const TaskPayload& payload);
  uint64_t GetNextTaskId() const { return next_task_id_; }
  absl::Status CloseTasks();

  // Outputs arrive in the order of their tasks, and a failure at once. Returns false after the
  // last.
  absl::StatusOr<bool> ReceiveTask(ReceivedTask& task);

 private:
  std::unique_ptr<ff_cluster, void (*)(ff_cluster*)> handle_{nullptr, ff_close_cluster};
  ff_task_queue_address address_{};
  uint64_t next_task_id_ = 0;
  bool collects_files_ = false;
};

}  // namespace flockfork
