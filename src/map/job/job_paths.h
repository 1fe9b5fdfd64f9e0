#pragma once

#include <string>
#include <vector>

#include "map/job/map_job.h"

namespace flockfork {

// Returns the files of all inputs, with /dev/stdin for "-".
std::vector<std::string> ListLanePaths(const MapOptions& options);

// Fails if an input is missing, or if the output or the report would overwrite a file of the job.
absl::Status CheckJobPaths(const MapOptions& options);

}  // namespace flockfork
