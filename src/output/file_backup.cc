#include "output/file_backup.h"

#include <unistd.h>

#include "output/output_path.h"

namespace flockfork {

void CreateBackup(const std::filesystem::path& path, const std::filesystem::path& backup_path) {
  if (link(path.c_str(), backup_path.c_str()) != 0) rename(path.c_str(), backup_path.c_str());
}

absl::Status RestoreBackup(const std::filesystem::path& path,
                           const std::filesystem::path& backup_path, FileIdentity new_identity) {
  const absl::StatusOr<struct statx> file = ReadCurrentStatus(path);
  if (!absl::IsNotFound(file.status())) FF_RETURN_IF_ERROR(file.status());
  const bool is_new = file.ok() && GetFileIdentity(*file) == new_identity;
  const bool has_failed = backup_path.empty() ? is_new && unlink(path.c_str()) != 0
                                              : (is_new || !file.ok()) &&
                                                    rename(backup_path.c_str(), path.c_str()) != 0;
  if (has_failed && errno != ENOENT) {
    return MakeErrnoError("cannot restore the earlier %s", path.native());
  }
  return DeleteBackup(backup_path);
}

absl::Status DeleteBackup(const std::filesystem::path& backup_path) {
  if (backup_path.empty()) return absl::OkStatus();
  if ((remove(backup_path.c_str()) == 0 || errno == ENOENT) &&
      SynchronizeDirectory(backup_path.parent_path())) {
    return absl::OkStatus();
  }
  return MakeErrnoError("cannot delete %s", backup_path.native());
}

}  // namespace flockfork
