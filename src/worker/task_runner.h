#pragma once

#include <functional>

#include "flockfork.h"
#include "protocol/map/task_output.h"

namespace flockfork {

// Runs the claimed `task` in a new process of the program, completes or fails it, and frees its
// input. Calls `record_memory` at intervals with the private memory of that process, in bytes.
// Returns an error only if this host cannot start the process.
absl::Status RunTask(ff_cluster* cluster, const ff_task& task, TaskOutputEncoder& encoder,
                     const std::function<void(uint64_t)>& record_memory);

}  // namespace flockfork
