#include "process/file_identity.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "process/kernel_time.h"

namespace flockfork {

namespace {

// lseek(2) would move the offset of a description that the guest shares. Returns -1 on failure.
off_t MeasureFileSize(int fd) {
  off_t min_size = 0;
  for (off_t max_size = off_t{1} << 50; min_size < max_size;) {
    const off_t offset = min_size + (max_size - min_size) / 2;
    char byte = 0;
    const ssize_t read_bytes = pread(fd, &byte, 1, offset);
    if (read_bytes < 0) return -1;
    if (read_bytes == 0) {
      max_size = offset;
    } else {
      min_size = offset + 1;
    }
  }
  return min_size;
}

}  // namespace

bool HidesAttributes(int fd) {
  struct stat status {};
  struct statfs file_system {};
  return fstat(fd, &status) != 0 && errno == EACCES && fstatfs(fd, &file_system) == 0 &&
         file_system.f_type == FUSE_SUPER_MAGIC;
}

bool ReadFileStatus(int fd, struct stat& status) {
  if (fstat(fd, &status) == 0) return true;
  if (!HidesAttributes(fd)) return false;
  const off_t size_bytes =
      (fcntl(fd, F_GETFL) & (O_PATH | O_WRONLY)) != 0 ? 0 : MeasureFileSize(fd);
  if (size_bytes < 0 && errno != EISDIR) return false;
  status = {.st_nlink = 1, .st_size = std::max<off_t>(size_bytes, 0)};
  status.st_mode = size_bytes < 0 ? S_IFDIR : S_IFREG;
  return true;
}

absl::StatusOr<proto::FileIdentity> GetFileIdentity(int fd) {
  if (HidesAttributes(fd)) return proto::FileIdentity();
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

}  // namespace flockfork
