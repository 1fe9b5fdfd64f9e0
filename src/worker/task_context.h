#pragma once

#include <cstdint>
#include <functional>

#include "flockfork.h"

namespace flockfork {

// What one run of a task has besides its input.
//
// Of a run's errors, FailedPrecondition is one that another run cannot cure, Unavailable ends the
// worker, and Cancelled means that the output is no longer needed. Any other counts as a crash.
struct TaskContext {
  ff_cluster* cluster = nullptr;
  uint64_t task_id = 0;
  std::function<void(uint64_t)> record_memory;  // Takes the private bytes of the task's process.

  // Whether another run has finished the task, or the queue has ended.
  bool IsRedundant() const {
    return ff_wait_task_redundant(cluster, task_id, /*timeout_ms=*/0) >= 0;
  }
};

}  // namespace flockfork
