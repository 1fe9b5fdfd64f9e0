#pragma once

#include <string>
#include <vector>

#include "map/job/map_job.h"

namespace flockfork {

// Returns the files of all inputs, with /dev/stdin for "-".
std::vector<std::string> ListLanePaths(const MapOptions& options);

// Returns the paths that the job writes or deletes for its output and its report, with /dev/stdout
// for "-".
std::vector<std::string> ListWrittenPaths(const MapOptions& options);

// Fails if an input is missing, or if the output or the report would overwrite a file of the job.
absl::Status CheckJobPaths(const MapOptions& options);

}  // namespace flockfork
