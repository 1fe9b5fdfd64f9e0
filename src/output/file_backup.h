// Lets any process undo the replacement of a file.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "output/file_identity.h"

namespace flockfork {

// Keeps the file at `path` under the unused `backup_path`, if that is on its file system.
void CreateBackup(const std::filesystem::path& path, const std::filesystem::path& backup_path);

// Moves the backup to `path`, unless that has another file than that of `new_identity`, and else
// deletes it. Does nothing without one. An empty `backup_path` says that `path` was absent.
absl::Status RestoreBackup(const std::filesystem::path& path,
                           const std::filesystem::path& backup_path, FileIdentity new_identity);

absl::Status DeleteBackup(const std::filesystem::path& backup_path);

}  // namespace flockfork
