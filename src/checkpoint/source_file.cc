#include "checkpoint/source_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/time.h"
#include "checkpoint/kernel_time.h"

namespace flockfork {
namespace {

constexpr int64_t kTimestampResolutionUs = 20'000;  // Two ticks of the slowest kernel clock.

// The kernel grants a read lease only if no process has the file open for writing.
bool HasWriters(int fd) {
  struct statfs file_system {};
  if (fstatfs(fd, &file_system) != 0) return true;
  if (file_system.f_type == NFS_SUPER_MAGIC) return false;  // It refuses leases for other reasons.
  // Memory objects are created open for writing without being counted as such.
  if (struct stat status{}; fstat(fd, &status) != 0 || status.st_nlink == 0) {
    if (file_system.f_type == TMPFS_MAGIC || file_system.f_type == HUGETLBFS_MAGIC) return true;
  }
  fcntl(fd, F_SETSIG, SIGURG);  // A lease break would raise SIGIO, which ends a process.
  if (fcntl(fd, F_SETLEASE, F_RDLCK) != 0) return errno == EAGAIN;
  fcntl(fd, F_SETLEASE, F_UNLCK);
  return false;
}

}  // namespace

absl::StatusOr<proto::FileIdentity> GetFileIdentity(int fd) {
  struct stat status {};
  struct statfs file_system {};
  if (fstat(fd, &status) != 0 || fstatfs(fd, &file_system) != 0) {
    return MakeErrnoError("fstat(fd=%d) failed", fd);
  }
  // Device numbers of a network file system differ between hosts; its ID does not.
  uint64_t file_system_id = 0;
  std::memcpy(&file_system_id, &file_system.f_fsid, sizeof file_system_id);
  proto::FileIdentity identity;
  identity.set_file_system_id(file_system_id ^ file_system.f_type);
  identity.set_inode(status.st_ino);
  identity.set_size_bytes(status.st_size);
  identity.set_change_time_ns(ToNanoseconds(status.st_ctim));
  return identity;
}

UniqueFd ReopenFile(int fd, int flags) {
  return UniqueFd(open(absl::StrCat("/proc/self/fd/", fd).c_str(), flags | O_CLOEXEC));
}

absl::StatusOr<std::shared_ptr<SourceFile>> SourceFile::Open(int fd, std::string path) {
  std::shared_ptr<SourceFile> file(new SourceFile);
  file->path_ = std::move(path);
  // The guest's own description would keep its locks alive. It is the fallback where the file
  // system denies root access.
  file->fd_ = ReopenFile(fd, O_RDONLY | O_NONBLOCK);
  const bool is_reopened = file->fd_.IsValid();
  if (!is_reopened) file->fd_.Reset(fcntl(fd, F_DUPFD_CLOEXEC, 0));
  if (fstat(file->GetFd(), &file->status_) != 0) {
    return MakeErrnoError("fstat of %s failed", file->path_);
  }
  const int64_t age_us = GetUnixMicroseconds() - ToNanoseconds(file->status_.st_ctim) / 1000;
  file->is_volatile_ =
      std::abs(age_us) < kTimestampResolutionUs || (is_reopened && HasWriters(file->GetFd()));
  return file;
}

bool SourceFile::IsMemoryObject() const {
  return status_.st_nlink == 0 || path_.starts_with("/dev/shm/");
}

absl::Status SourceFile::CheckUnchanged() const {
  struct stat current {};
  if (fstat(GetFd(), &current) != 0) return MakeErrnoError("fstat of %s failed", path_);
  // Unlinking, as by a package upgrade, sets the change time and leaves the contents alone.
  const bool has_same_change_time =
      ToNanoseconds(current.st_ctim) == ToNanoseconds(status_.st_ctim);
  if (current.st_size == status_.st_size &&
      ToNanoseconds(current.st_mtim) == ToNanoseconds(status_.st_mtim) &&
      (has_same_change_time || current.st_nlink != status_.st_nlink)) {
    return absl::OkStatus();
  }
  return absl::DataLossError(
      absl::StrFormat("%s, which the parent had mapped or open, changed after the fork", path_));
}

absl::Status SourceFile::ReadBytes(uint64_t offset, std::span<std::byte> destination) {
  const size_t size_bytes = std::min(destination.size(), GetSize() - std::min(offset, GetSize()));
  if (ReadAvailableBytes(GetFd(), offset, destination.first(size_bytes)) != size_bytes) {
    return absl::DataLossError(
        absl::StrFormat("reading %d bytes at offset %d of %s failed", size_bytes, offset, path_));
  }
  std::ranges::fill(destination.subspan(size_bytes), std::byte{0});
  return absl::OkStatus();
}

}  // namespace flockfork
