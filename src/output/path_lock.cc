#include "output/path_lock.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <iostream>

#include "output/output_path.h"

namespace flockfork {
namespace {

// Each further attempt means that another job has published a file meanwhile.
constexpr int kMaxRenameAttempts = 1000;

std::string FormatStaleSuffix(int number) {
  return number == 1 ? ".stale" : absl::StrCat(".stale.", number);
}

// Returns AlreadyExists if another file is at `path`. Does nothing if `old_path` is gone.
absl::Status MoveToUnusedPath(const std::string& old_path, uint64_t inode,
                              const std::string& path) {
  if (RenameExclusively(old_path, path) || errno == ENOENT) return absl::OkStatus();
  absl::Status error = MakeErrnoError("cannot save %s", path);
  if (!absl::IsAlreadyExists(error)) return error;
  const absl::StatusOr<struct statx> file = ReadCurrentStatus(path);
  // Another process has ended between its link and its unlink.
  if (file.ok() && file->stx_ino == inode) unlink(old_path.c_str());
  return absl::IsNotFound(ReadCurrentStatus(old_path).status()) ? absl::OkStatus() : error;
}

absl::Status MoveToStaleName(const std::string& old_path, uint64_t inode, const std::string& path) {
  for (int number = 1;; ++number) {
    const std::string stale_path = path + FormatStaleSuffix(number);
    absl::Status status = MoveToUnusedPath(old_path, inode, stale_path);
    if (status.ok()) std::cerr << "flockfork: the earlier " + path + " is now " + stale_path + "\n";
    if (!absl::IsAlreadyExists(status)) return status;
  }
}

// Returns AlreadyExists if it had to clear the path first, so that it must be repeated.
absl::Status MoveEntry(const std::string& entry_path, const PendingRename& rename, uint64_t inode,
                       const std::filesystem::path& transit_directory) {
  const absl::StatusOr<struct statx> entry = ReadCurrentStatus(entry_path);
  if (!entry.ok()) return absl::IsNotFound(entry.status()) ? absl::OkStatus() : entry.status();
  // A concurrent call can have moved the published file here.
  if (entry->stx_ino != inode) return MoveToStaleName(entry_path, entry->stx_ino, rename.path);
  absl::Status status = MoveToUnusedPath(entry_path, inode, rename.path);
  if (!absl::IsAlreadyExists(status)) return status;
  if (std::rename(rename.path.c_str(), (transit_directory / GenerateHiddenName()).c_str()) == 0) {
    for (const std::string& index_path : rename.index_paths) unlink(index_path.c_str());
  } else if (errno != ENOENT) {
    return MakeErrnoError("cannot rename the earlier file %s", rename.path.native());
  }
  return status;
}

}  // namespace

bool RenameExclusively(const std::string& old_path, const std::string& path) {
  if (renameat2(AT_FDCWD, old_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0) {
    return true;
  }
  if (errno != EINVAL) return false;
  // NFS and many FUSE servers lack the flag.
  if (link(old_path.c_str(), path.c_str()) == 0) {
    return unlink(old_path.c_str()) == 0 || errno == ENOENT;
  }
  const bool lacks_links = errno == EPERM || errno == ENOTSUP || errno == ENOSYS;
  if (!lacks_links || mknod(path.c_str(), S_IFREG, /*dev=*/0) != 0) return false;
  if (rename(old_path.c_str(), path.c_str()) == 0) return true;
  const int error_number = errno;
  unlink(path.c_str());
  errno = error_number;
  return false;
}

// The lock is on one byte of the directory, so a killed job leaves no file. A directory cannot be
// opened for an exclusive lock, so each holder takes a shared one and then tests for another.
absl::StatusOr<UniqueFd> LockPath(const std::filesystem::path& path) {
  UniqueFd directory(open(("." / path).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto offset = static_cast<off_t>(hash_value(path.filename()) >> 2);
  struct flock lock {
    .l_type = F_RDLCK, .l_start = offset, .l_len = 1
  };
  struct flock conflict {
    .l_type = F_WRLCK, .l_start = offset, .l_len = 1
  };
  if (!directory.IsValid() || fcntl(directory.Get(), F_OFD_SETLK, &lock) != 0 ||
      fcntl(directory.Get(), F_OFD_GETLK, &conflict) != 0) {
    return MakeErrnoError("cannot lock %s", path.native());
  }
  if (conflict.l_type == F_UNLCK) return directory;
  return absl::AlreadyExistsError("another job is writing " + path.native());
}

absl::StatusOr<std::string> RenameToStaleName(const std::string& path) {
  for (int number = 1;; ++number) {
    std::string suffix = FormatStaleSuffix(number);
    const std::string stale_path = path + suffix;
    // Reserves the name, since NFS lacks RENAME_NOREPLACE.
    const bool is_reserved = mknod(stale_path.c_str(), S_IFREG, /*dev=*/0) == 0;
    if (!is_reserved && errno == EEXIST) continue;
    if (is_reserved && rename(path.c_str(), stale_path.c_str()) == 0) return suffix;
    const absl::Status error = MakeErrnoError("cannot add %s to its name", suffix);
    if (is_reserved) unlink(stale_path.c_str());
    return error;
  }
}

absl::StatusOr<std::string> RenameToUnusedName(const std::string& old_path,
                                               const std::filesystem::path& path, bool is_stale) {
  for (int number = is_stale ? 1 : 0;; ++number) {
    std::string new_path = path.native() + (number == 0 ? "" : FormatStaleSuffix(number));
    if (RenameExclusively(old_path, new_path) && SynchronizeDirectory(path.parent_path())) {
      return new_path;
    }
    if (errno != EEXIST) return MakeErrnoError("cannot save %s", new_path);
  }
}

absl::Status RenameKeepingEarlierFile(const PendingRename& rename, uint64_t inode,
                                      const std::filesystem::path& transit_directory) {
  for (int attempt = 0; attempt < kMaxRenameAttempts; ++attempt) {
    absl::Status status = MoveEntry(rename.temporary_path, rename, inode, transit_directory);
    if (absl::IsAlreadyExists(status)) continue;
    std::error_code error;
    for (const std::filesystem::path& path : ListEntries(transit_directory, error)) {
      status.Update(MoveEntry(path, rename, inode, transit_directory));
    }
    if (!absl::IsAlreadyExists(status)) FF_RETURN_IF_ERROR(status);
    const bool is_removed = rmdir(transit_directory.c_str()) == 0 || errno == ENOENT;
    if (is_removed && SynchronizeDirectory(rename.path.parent_path())) return absl::OkStatus();
    if (errno != ENOTEMPTY) break;
  }
  return MakeErrnoError("cannot save output %s", rename.path.native());
}

}  // namespace flockfork
