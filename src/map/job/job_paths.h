#pragma once

#include <string>
#include <vector>

#include "map/job/map_job.h"

namespace flockfork {

// Returns the files of all inputs, with /dev/stdin for "-". A URL keeps its secrets.
std::vector<std::string> ListLanePaths(const MapOptions& options);

// Returns the paths that the job writes or deletes for its output and its report, with /dev/stdout
// for "-".
std::vector<std::string> ListWrittenPaths(const MapOptions& options);

// These redact a URL, also a mistyped one, and return a usable path as it is.
std::string RedactInputName(const std::string& name);
std::string RedactOutputName(const std::string& name);

// Returns the value for options.credentials.
absl::StatusOr<std::shared_ptr<CredentialSource>> LoadJobCredentials(const MapOptions& options);

// Fails if the report's URL is refused, or if it would overwrite another file of the job.
absl::Status CheckReportPath(const MapOptions& options);

// Fails if an input file is missing, if the output or the report would overwrite a file of the job,
// or if the report's URL cannot be written.
absl::Status CheckJobPaths(const MapOptions& options);

}  // namespace flockfork
