#pragma once

#include "flockfork.h"
#include "map/task_output.h"

namespace flockfork {

// Fetches and merges the slices of the RangeRequest in `payload`, and completes the claimed task.
absl::Status CompleteRangeTask(ff_cluster* cluster, uint64_t task_id,
                               std::string_view encoding_request, std::string_view payload,
                               TaskOutputEncoder& encoder);

}  // namespace flockfork
