#pragma once

#include "base/status.h"
#include "proto/map_task.pb.h"
#include "worker/task_context.h"

namespace flockfork {

// Runs the program on `texts`, one for each input, and returns the task's output.
absl::StatusOr<std::string> RunAlignTask(const TaskContext& context, const proto::TaskInput& input,
                                         std::vector<std::string> texts);

}  // namespace flockfork
