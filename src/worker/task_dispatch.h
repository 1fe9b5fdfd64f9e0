#pragma once

#include "base/status.h"
#include "worker/task_context.h"

namespace flockfork {

// Runs a claimed task of any kind, frees its input, and completes or fails it. Returns an error
// only if this host can run no further task.
absl::Status RunTask(const TaskContext& context, const ff_task& task);

}  // namespace flockfork
