// Keeps jobs that did not choose a file's path from overwriting each other's file.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "base/unique_fd.h"
#include "output/output_file.h"

namespace flockfork {

// Reserves `path`, which need not exist, for as long as the result is open. Returns AlreadyExists
// if it is reserved already.
absl::StatusOr<UniqueFd> LockPath(const std::filesystem::path& path);

// Renames the file `old_path` unless `path` exists. Sets errno on failure.
bool RenameExclusively(const std::string& old_path, const std::string& path);

// Renames the entry `path` to the first unused one of NAME.stale, NAME.stale.2, and so on. Returns
// the suffix that it has added.
absl::StatusOr<std::string> RenameToStaleName(const std::string& path);

// Durably renames `old_path` to the first unused one of PATH, PATH.stale, PATH.stale.2, and so on,
// which it returns. `is_stale` excludes PATH.
absl::StatusOr<std::string> RenameToUnusedName(const std::string& old_path,
                                               const std::filesystem::path& path, bool is_stale);

// Durably does `rename`, whose file has `inode`. A file that is or appears at its path becomes
// NAME.stale[.N], which it says on standard error. That file passes through `transit_directory`,
// which is deleted at the end. So the call can be repeated, also concurrently, and then moves no
// later file.
absl::Status RenameKeepingEarlierFile(const PendingRename& rename, uint64_t inode,
                                      const std::filesystem::path& transit_directory);

}  // namespace flockfork
