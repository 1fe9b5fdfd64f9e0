#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/status.h"
#include "protocol/map/file_log_format.h"

namespace flockfork {

// Returns the CRC-64 of the file `path`. Fails unless the file has `version` afterwards.
absl::StatusOr<uint64_t> ComputeFileChecksum(const std::string& path, const FileVersion& version);

// Returns the names in the directory `path` by their CRC-32, without those of Flockfork's temporary
// files and of Python's cache. A directory that cannot be read has none.
std::map<uint32_t, std::filesystem::directory_entry> HashDirectoryEntries(const std::string& path);

// Returns the inode and the birth time of `path`, or 0 for each that is unknown.
std::pair<uint64_t, int64_t> ReadFileIdentity(const std::string& path);

// Returns the error for a file that tasks open, with `problem` as the predicate of its sentence.
absl::Status MakeOpenedFileError(const std::string& path, const std::string& problem);

}  // namespace flockfork
