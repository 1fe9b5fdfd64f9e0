#include "process/file_identity.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstring>

#include "process/kernel_time.h"

namespace flockfork {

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

}  // namespace flockfork
