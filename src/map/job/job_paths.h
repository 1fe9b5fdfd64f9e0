#pragma once

#include <string>
#include <vector>

#include "map/job/map_job.h"

namespace flockfork {

// Returns the files of all inputs, with /dev/stdin for "-". A URL keeps its secrets.
std::vector<std::string> ListLanePaths(const MapOptions& options);

// Returns the lanes and the references.
std::vector<std::string> ListReadPaths(const MapOptions& options);

// Returns the values of --output and of the options for side outputs.
std::vector<std::string> ListOutputPaths(const MapOptions& options);

// Returns the paths that the job writes or deletes for those, with /dev/stdout for "-".
std::vector<std::string> ListWrittenPaths(const MapOptions& options);

// These redact a URL, also a mistyped one, and return a usable path as it is.
std::string RedactInputName(const std::string& name);
std::string RedactOutputName(const std::string& name);

// Returns the value for options.credentials.
absl::StatusOr<std::shared_ptr<CredentialSource>> LoadJobCredentials(const MapOptions& options);

// Fails if the report's URL is refused, or if it would overwrite another file of the job.
absl::Status CheckReportPath(const MapOptions& options);

// Fails if an input or a reference is missing, if the output or a side output would overwrite a
// file of the job, or if the URL of a side output cannot be written.
absl::Status CheckJobPaths(const MapOptions& options);

}  // namespace flockfork
