#include "output/deleted_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <iostream>

#include "base/random.h"
#include "output/file_backup.h"
#include "output/file_identity.h"
#include "output/output_path.h"
#include "output/path_lock.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

// The deleted directories may have been private.
void CreatePrivateDirectories(const fs::path& directory) {
  fs::path prefix;
  for (const fs::path& name : directory) {
    prefix /= name;
    if (CreatePrivateDirectory(prefix)) SynchronizeDirectory(prefix.parent_path());
  }
}

// Returns the path of the copy.
absl::StatusOr<std::string> CopyToUnusedName(int fd, const fs::path& path, bool is_stale) {
  CreatePrivateDirectories(path.parent_path());
  const fs::path temporary_path = path.parent_path() / GenerateHiddenName();
  const UniqueFd copy(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!copy.IsValid()) return MakeErrnoError("cannot create %s", path.native());
  ScheduleCleanup(temporary_path);
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  UniqueFd reopened_fd;
  if ((fcntl(fd, F_GETFL) & O_PATH) != 0) {
    reopened_fd.Reset(open(absl::StrCat("/proc/self/fd/", fd).c_str(), O_RDONLY | O_CLOEXEC));
    if (!reopened_fd.IsValid()) return MakeErrnoError("cannot read %s", path.native());
    fd = reopened_fd.Get();
  }
  struct stat status {};
  if (fstat(fd, &status) != 0 || !CopyContent(fd, copy.Get())) {
    return MakeErrnoError("cannot write %s", path.native());
  }
  std::ignore = fchown(copy.Get(), status.st_uid, status.st_gid);
  if (fchown(copy.Get(), -1, status.st_gid) == 0) {
    CopyPermissions(fd, status.st_mode, copy.Get());
  } else {  // The new group and all others get what both had.
    const mode_t shared_bits = status.st_mode & (status.st_mode >> 3) & S_IRWXO;
    fchmod(copy.Get(), (status.st_mode & S_IRWXU) | shared_bits << 3 | shared_bits);
  }
  futimens(copy.Get(), std::array{status.st_atim, status.st_mtim}.data());
  return RenameToUnusedName(temporary_path, path, is_stale);
}

}  // namespace

bool IsFileDeleted(const std::string& path, int fd) {
  // This takes the directory's lock, and so waits for a deletion that a killed process has begun.
  ReadCurrentStatus(path).IgnoreError();
  const std::string link_path = absl::StrCat("/proc/self/fd/", fd);
  if (ReadFileIdentity(path) == ReadFileIdentity(link_path)) return false;
  std::error_code error;
  const fs::path current_path = fs::read_symlink(link_path, error);
  // An NFS client renames an open file in place of its deletion.
  return current_path.filename().native().starts_with(".nfs") ||
         ReadFileIdentity(current_path) != ReadFileIdentity(link_path);
}

ContentVersion ReadContentVersion(int fd) {
  struct statx status {};
  statx(fd, "", AT_EMPTY_PATH, STATX_SIZE | STATX_MTIME, &status);
  return {status.stx_size, ToNanoseconds(status.stx_mtime)};
}

void RestoreDeletedFile(const std::string& path, int fd, ContentVersion version) {
  if (!IsFileDeleted(path, fd)) return;
  const ContentVersion current_version = ReadContentVersion(fd);
  const bool is_stale = current_version != version;
  if (is_stale && current_version.first == 0) return;  // As after `shred -u`.
  absl::StatusOr<std::string> copy_path = CopyToUnusedName(fd, path, is_stale);
  if (!copy_path.ok()) {
    std::error_code error;
    const fs::path directory = absolute(fs::temp_directory_path(error), error) /
                               absl::StrFormat("flockfork-input-%016x", GenerateRandom<uint64_t>());
    const auto fallback_path =
        CopyToUnusedName(fd, directory / fs::path(path).filename(), is_stale);
    if (fallback_path.ok()) copy_path = fallback_path;
    rmdir(directory.c_str());
  }
  std::cerr << absl::StrCat("flockfork: input ", path, " was deleted before the job failed, and ",
                            copy_path.ok() ? "is restored as " : "is lost: ",
                            copy_path.value_or(std::string(copy_path.status().message())), "\n");
}

}  // namespace flockfork
