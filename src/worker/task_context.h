#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "flockfork.h"
#include "storage/storage_access.h"

namespace flockfork {

// What one run of a task has besides its input.
//
// Of a run's errors, FailedPrecondition is one that another run cannot cure, Unavailable ends the
// worker, and Cancelled means that the output is no longer needed. Any other counts as a crash.
struct TaskContext {
  using BlockingOperation = std::function<absl::StatusOr<std::string>(const StorageAccess&)>;

  ff_cluster* cluster = nullptr;
  uint64_t task_id = 0;
  std::function<void(uint64_t)> record_memory;  // Takes the private bytes of the task's process.
  std::function<void()> leave_slot;             // Lets the worker claim a further task.
  StorageAccess access;                         // With job_files.
  uint64_t worker_id = 0;

  // Whether another run has finished the task, or the queue has ended.
  bool IsRedundant() const {
    return ff_wait_task_redundant(cluster, task_id, /*timeout_ms=*/0) >= 0;
  }

  // Runs `operation` on a thread that can outlive the run, so that a hung mount does not keep the
  // slot. `abandoned_count`, unless it is null, counts such threads.
  absl::StatusOr<std::string> RunUntilRedundant(BlockingOperation operation,
                                                std::atomic<int>* abandoned_count = nullptr) const;
};

}  // namespace flockfork
