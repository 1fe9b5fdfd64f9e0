#pragma once

#include "flockfork.h"
#include "proto/map_task.pb.h"
#include "protocol/map/task_output.h"
#include "worker/task_context.h"

namespace flockfork {

// Ends the calling worker with status 0 if `request`, of a task of --sort, excludes it.
absl::Status ExitIfExcluded(ff_cluster* cluster, const proto::EncodingRequest& request);

// Fetches and merges the slices of input.range, and completes the claimed task.
absl::StatusOr<std::string> RunRangeTask(const TaskContext& context, const proto::TaskInput& input);

}  // namespace flockfork
