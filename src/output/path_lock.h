// Keeps jobs that did not choose a file's path from overwriting each other's file.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Reserves `path`, which need not exist, for as long as the result is open. Returns AlreadyExists
// if it is reserved already.
absl::StatusOr<UniqueFd> LockPath(const std::filesystem::path& path);

// Renames the entry `path` to the first unused one of NAME.stale, NAME.stale.2, and so on. Returns
// the suffix that it has added.
absl::StatusOr<std::string> RenameToStaleName(const std::string& path);

// Renames a regular file at `path` with RenameToStaleName, and says so on standard error.
absl::Status RenameEarlierFile(const std::filesystem::path& path);

}  // namespace flockfork
