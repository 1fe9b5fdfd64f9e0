#pragma once

#include <string>
#include <vector>

#include "proto/map_task.pb.h"
#include "worker/task_context.h"

namespace flockfork {

// The key of a status payload: a serialized TaskSummary that names the lost files of a task's
// input.
inline constexpr char kLostInputPayloadKey[] = "flockfork/lost-input";

// Returns the normalized text of each input.
absl::StatusOr<std::vector<std::string>> ReadTaskInput(const TaskContext& context,
                                                       const proto::TaskInput& input);

// Returns a serialized TaskSummary.
absl::StatusOr<std::string> DecodeTaskInput(const TaskContext& context,
                                            const proto::DecodeRequest& request);

// Returns a serialized ScanResult.
absl::StatusOr<std::string> ScanTaskInput(const TaskContext& context,
                                          const proto::ScanRequest& request);

}  // namespace flockfork
