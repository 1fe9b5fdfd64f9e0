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
  // A wrapper can have indexed the new file.
  if (backup_path.empty() && is_new) {
    for (const std::string& index_path : ListIndexPaths(path)) unlink(index_path.c_str());
    if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      return MakeErrnoError("cannot delete %s", path.native());
    }
  } else if (!backup_path.empty() && (is_new || !file.ok()) &&
             !absl::IsNotFound(ReadCurrentStatus(backup_path).status())) {
    const absl::Status status = ReplaceFile(backup_path, path, ListIndexPaths(path));
    if (!absl::IsNotFound(status)) FF_RETURN_IF_ERROR(status);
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
