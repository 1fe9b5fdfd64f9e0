// Lets any process undo the replacement of a file.
#pragma once

#include <filesystem>
#include <functional>

#include "base/status.h"
#include "output/file_identity.h"

namespace flockfork {

// Durably copies all of `source_fd`, whose offset stays. Sets errno on failure.
bool CopyContent(int source_fd, int target_fd);

// Keeps the file at `path` under a hidden name in `directory`, or in TMPDIR if that is empty. If
// there is no space for a copy, it keeps it beside `path`. Passes each name to `record_path` first.
absl::Status CreateBackup(const std::filesystem::path& path, const std::filesystem::path& directory,
                          const std::function<void(const std::filesystem::path&)>& record_path);

// Moves the backup to `path`, unless that has another file than that of `new_identity`. It then
// deletes the backup or, with `keeps_replaced_backup`, moves it to PATH.stale. Does nothing without
// one. An empty `backup_path` says that `path` was absent.
absl::Status RestoreBackup(const std::filesystem::path& path,
                           const std::filesystem::path& backup_path, FileIdentity new_identity,
                           bool keeps_replaced_backup = false);

absl::Status DeleteBackup(const std::filesystem::path& backup_path);

}  // namespace flockfork
