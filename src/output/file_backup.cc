#include "output/file_backup.h"

#include <unistd.h>

#include "output/output_path.h"

namespace flockfork {

// The backup of an absent file is an empty directory.
absl::Status CreateBackup(const std::filesystem::path& path,
                          const std::filesystem::path& backup_path) {
  if (link(path.c_str(), backup_path.c_str()) == 0 ||
      (errno != ENOENT && rename(path.c_str(), backup_path.c_str()) == 0) ||
      (errno == ENOENT && mkdir(backup_path.c_str(), S_IRWXU) == 0)) {
    return absl::OkStatus();
  }
  return MakeErrnoError("cannot keep the earlier %s", path.native());
}

absl::Status RestoreBackup(const std::filesystem::path& path,
                           const std::filesystem::path& backup_path, FileIdentity new_identity) {
  const absl::StatusOr<struct statx> backup = ReadCurrentStatus(backup_path);
  if (absl::IsNotFound(backup.status())) return absl::OkStatus();
  FF_RETURN_IF_ERROR(backup.status());
  const absl::StatusOr<struct statx> file = ReadCurrentStatus(path);
  if (!absl::IsNotFound(file.status())) FF_RETURN_IF_ERROR(file.status());
  const bool is_new = file.ok() && GetFileIdentity(*file) == new_identity;
  const bool has_failed =
      S_ISDIR(backup->stx_mode)
          ? is_new && unlink(path.c_str()) != 0
          : (is_new || !file.ok()) && rename(backup_path.c_str(), path.c_str()) != 0;
  if (has_failed && errno != ENOENT) {
    return MakeErrnoError("cannot restore the earlier %s", path.native());
  }
  return DeleteBackup(backup_path);
}

absl::Status DeleteBackup(const std::filesystem::path& backup_path) {
  if ((remove(backup_path.c_str()) == 0 || errno == ENOENT) &&
      SynchronizeDirectory(backup_path.parent_path())) {
    return absl::OkStatus();
  }
  return MakeErrnoError("cannot delete %s", backup_path.native());
}

}  // namespace flockfork
