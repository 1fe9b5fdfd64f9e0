#pragma once

#include "flockfork.h"
#include "protocol/map/task_output.h"

namespace flockfork {

// Ends the calling worker with status 0 if `encoding_request`, of a task of --sort, excludes it.
absl::Status ExitIfExcluded(ff_cluster* cluster, std::string_view encoding_request);

// Fetches and merges the slices of the RangeRequest in `payload`, and completes the claimed task.
absl::Status CompleteRangeTask(ff_cluster* cluster, uint64_t task_id,
                               std::string_view encoding_request, std::string_view payload,
                               TaskOutputEncoder& encoder);

}  // namespace flockfork
