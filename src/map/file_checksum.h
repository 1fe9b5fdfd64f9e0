#pragma once

#include <string>

#include "base/status.h"
#include "map/resident/file_log_format.h"

namespace flockfork {

// Returns the CRC-64 of the file `path`. Fails unless the file has `version` afterwards.
absl::StatusOr<uint64_t> ComputeFileChecksum(const std::string& path, const FileVersion& version);

// Returns the error for a file that tasks open, with `problem` as the predicate of its sentence.
absl::Status MakeOpenedFileError(const std::string& path, const std::string& problem);

}  // namespace flockfork
