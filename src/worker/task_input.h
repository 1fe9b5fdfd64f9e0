#pragma once

#include <string>
#include <vector>

#include "proto/map_task.pb.h"
#include "worker/task_context.h"

namespace flockfork {

// Returns the normalized text of each input.
absl::StatusOr<std::vector<std::string>> ReadTaskInput(const TaskContext& context,
                                                       const proto::TaskInput& input);

// Returns a serialized ScanResult.
absl::StatusOr<std::string> ScanTaskInput(const TaskContext& context,
                                          const proto::ScanRequest& request);

}  // namespace flockfork
