#include "output/file_backup.h"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <iostream>

#include "base/spool_file.h"
#include "output/output_path.h"
#include "output/path_lock.h"

namespace flockfork {
namespace {

constexpr char kCopyExtension[] = ".copy";

bool LinkOrMoveFile(const std::filesystem::path& path, const std::filesystem::path& new_path) {
  return link(path.c_str(), new_path.c_str()) == 0 || rename(path.c_str(), new_path.c_str()) == 0;
}

// The copy has the file's times. Only its owner can read it, unless `metadata_path` exists.
absl::Status CopyFile(const std::filesystem::path& path, const std::filesystem::path& copy_path,
                      const std::filesystem::path& metadata_path = {}) {
  const UniqueFd source(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat file {};
  if (!source.IsValid() || fstat(source.Get(), &file) != 0) {
    return MakeErrnoError("cannot read %s", path.native());
  }
  const UniqueFd target(
      open(copy_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!target.IsValid()) return MakeErrnoError("cannot create %s", copy_path.native());
  absl::Status status = CheckSpoolSpace(target.Get(), file.st_size);
  if (status.ok() && !CopyContent(source.Get(), target.Get())) {
    status = MakeErrnoError("cannot write %s", copy_path.native());
  }
  if (!metadata_path.empty()) CopyMetadata(metadata_path, target.Get()).IgnoreError();
  futimens(target.Get(), std::array{file.st_atim, file.st_mtim}.data());
  if (!status.ok()) unlink(copy_path.c_str());
  return status;
}

absl::Status MoveBackup(const std::filesystem::path& backup_path,
                        const std::filesystem::path& path) {
  if (backup_path.extension() != kCopyExtension) {
    return ReplaceFile(backup_path, path, ListIndexPaths(path));
  }
  const std::filesystem::path temporary_path = path.parent_path() / GenerateHiddenName();
  // The new file has the metadata of the earlier one.
  FF_RETURN_IF_ERROR(CopyFile(backup_path, temporary_path, /*metadata_path=*/path));
  absl::Status status = ReplaceFile(temporary_path, path, ListIndexPaths(path));
  unlink(temporary_path.c_str());
  return status;
}

bool HaveEqualVersions(const struct statx& file, const struct statx& other) {
  return file.stx_size == other.stx_size && file.stx_mtime.tv_sec == other.stx_mtime.tv_sec &&
         file.stx_mtime.tv_nsec == other.stx_mtime.tv_nsec;
}

absl::Status MoveBackupToStaleName(const std::filesystem::path& backup_path,
                                   const std::filesystem::path& path) {
  const std::filesystem::path stale_path = path.native() + ".stale";
  if (std::error_code error; exists(symlink_status(stale_path, error))) {
    FF_RETURN_IF_ERROR(RenameToStaleName(stale_path).status());
  }
  FF_RETURN_IF_ERROR(MoveBackup(backup_path, stale_path));
  std::cerr << absl::StrCat("flockfork: ", path.native(),
                            " has been replaced again, so the earlier file is now ",
                            stale_path.native(), "\n");
  return absl::OkStatus();
}

}  // namespace

bool CopyContent(int source_fd, int target_fd) {
  constexpr size_t kChunkBytes = size_t{1} << 30;
  for (off_t offset = 0;;) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(sendfile(target_fd, source_fd, &offset, kChunkBytes));
    if (byte_count <= 0) return byte_count == 0 && fsync(target_fd) == 0;
  }
}

absl::Status CreateBackup(const std::filesystem::path& path, const std::filesystem::path& directory,
                          const std::function<void(const std::filesystem::path&)>& record_path) {
  const auto select_path = [&](const std::filesystem::path& parent, const char* extension = "") {
    std::filesystem::path backup_path = parent / (GenerateHiddenName() + extension);
    record_path(backup_path);
    return backup_path;
  };
  // A link in TMPDIR would open the file to users who cannot enter its directory.
  if (!directory.empty() && LinkOrMoveFile(path, select_path(directory))) return absl::OkStatus();
  std::error_code error;
  const std::filesystem::path copy_directory =
      directory.empty() ? absolute(std::filesystem::temp_directory_path(error), error) : directory;
  if ((!error && CopyFile(path, select_path(copy_directory, kCopyExtension)).ok()) ||
      LinkOrMoveFile(path, select_path(path.parent_path()))) {
    return absl::OkStatus();
  }
  return MakeErrnoError("cannot keep a backup of %s", path.native());
}

absl::Status RestoreBackup(const std::filesystem::path& path,
                           const std::filesystem::path& backup_path, FileIdentity new_identity,
                           bool keeps_replaced_backup) {
  const absl::StatusOr<struct statx> file = ReadCurrentStatus(path);
  if (!absl::IsNotFound(file.status())) FF_RETURN_IF_ERROR(file.status());
  const bool is_new = file.ok() && GetFileIdentity(*file) == new_identity;
  // A wrapper can have indexed the new file.
  if (backup_path.empty() && is_new) {
    for (const std::string& index_path : ListIndexPaths(path)) unlink(index_path.c_str());
    if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      return MakeErrnoError("cannot delete %s", path.native());
    }
  } else if (!backup_path.empty()) {
    const absl::StatusOr<struct statx> backup = ReadCurrentStatus(backup_path);
    absl::Status status;
    if (!absl::IsNotFound(backup.status()) && (is_new || !file.ok())) {
      std::error_code error;
      create_directories(path.parent_path(), error);  // A wrapper can have moved the directory.
      status = MoveBackup(backup_path, path);
    } else if (backup.ok() && keeps_replaced_backup && !HaveEqualVersions(*backup, *file)) {
      status = MoveBackupToStaleName(backup_path, path);
    }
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
