// Lets any process undo the replacement of a file, at most once.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "output/file_identity.h"

namespace flockfork {

// Keeps the file at `path` under the unused `backup_path`, or records there that `path` is absent.
absl::Status CreateBackup(const std::filesystem::path& path,
                          const std::filesystem::path& backup_path);

// Gives `path` the state of the backup, unless it has another file than that of `new_identity`.
// Deletes the backup. Does nothing without one.
absl::Status RestoreBackup(const std::filesystem::path& path,
                           const std::filesystem::path& backup_path, FileIdentity new_identity);

absl::Status DeleteBackup(const std::filesystem::path& backup_path);

}  // namespace flockfork
