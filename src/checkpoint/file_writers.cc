#include "checkpoint/file_writers.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <csignal>

namespace flockfork {
namespace {

constexpr int64_t kLustreMagic = 0x0bd00bd0;
constexpr int64_t kGpfsMagic = 0x47504653;

// These are immutable, or leave the timestamps to a server that AT_STATX_FORCE_SYNC consults.
constexpr int64_t kTypesWithOptionalLeases[] = {
    SQUASHFS_MAGIC,   EROFS_SUPER_MAGIC_V1, ISOFS_SUPER_MAGIC, CEPH_SUPER_MAGIC, CIFS_SUPER_MAGIC,
    SMB2_SUPER_MAGIC, FUSE_SUPER_MAGIC,     V9FS_MAGIC,        kLustreMagic,     kGpfsMagic};

int64_t GetFileSystemType(int fd) {
  struct statfs file_system {};
  return fstatfs(fd, &file_system) == 0 ? file_system.f_type : 0;
}

// The kernel grants a read lease only if no process has the file open or mapped for writing. A
// lease that is held would block other processes' opens. Returns 0 or an errno value.
int ProbeReadLease(int fd) {
  fcntl(fd, F_SETSIG, SIGURG);  // A lease break would raise SIGIO, which ends a process.
  if (fcntl(fd, F_SETLEASE, F_RDLCK) != 0) return errno;
  fcntl(fd, F_SETLEASE, F_UNLCK);
  return 0;
}

// Writeback protects the pages in all mappings, so that the next write sets the timestamps. Unlike
// fdatasync(2), this request flushes no disk cache, and fails on a file system in memory.
bool WriteBackDirtyPages(int fd) {
  fiemap request{.fm_length = 1, .fm_flags = FIEMAP_FLAG_SYNC};
  return ioctl(fd, FS_IOC_FIEMAP, &request) == 0;
}

}  // namespace

bool IsInMemoryFileSystem(int fd) {
  const int64_t type = GetFileSystemType(fd);
  return type == TMPFS_MAGIC || type == HUGETLBFS_MAGIC || type == RAMFS_MAGIC;
}

bool MayHaveHiddenWriters(int fd, bool is_private_description) {
  const int64_t type = GetFileSystemType(fd);
  // NFS grants a lease only with a delegation, but statx(2) writes back this host's dirty pages.
  if (type == NFS_SUPER_MAGIC) return false;
  // Memory objects are created open for writing without being counted as such.
  if (struct stat status{}; fstat(fd, &status) != 0 || status.st_nlink == 0) {
    if (IsInMemoryFileSystem(fd)) return true;
  }
  const int error = is_private_description ? ProbeReadLease(fd) : EACCES;
  if (error != 0) return error == EAGAIN || std::ranges::count(kTypesWithOptionalLeases, type) == 0;
  // A mapping on overlayfs refers to the underlying file, so the lease ignores it.
  return type == OVERLAYFS_SUPER_MAGIC && !WriteBackDirtyPages(fd);
}

std::unique_ptr<WriterWatch> WriterWatch::Create(int fd) {
  UniqueFd events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const std::string path = absl::StrCat("/proc/self/fd/", fd);
  if (inotify_add_watch(events.Get(), path.c_str(), IN_OPEN | IN_CLOSE_WRITE) < 0) return nullptr;
  return std::unique_ptr<WriterWatch>(new WriterWatch(fd, std::move(events)));
}

uint32_t WriterWatch::ReadEvents() const {
  uint32_t mask = 0;
  inotify_event event{};  // The events of a regular file have no name.
  while (read(events_.Get(), &event, sizeof event) > 0) mask |= event.mask;
  return mask;
}

// The kernel queues IN_OPEN before open(2) returns, and IN_CLOSE_WRITE before the writer stops
// counting. So after each IN_OPEN, a writer appears in the lease probe or in the next events.
bool WriterWatch::HasSeenWriter() {
  const std::lock_guard lock(mutex_);
  while (!has_seen_writer_) {
    const uint32_t mask = ReadEvents();
    if (mask == 0) break;
    has_seen_writer_ = mask != IN_OPEN || ProbeReadLease(fd_) != 0;
  }
  return has_seen_writer_;
}

}  // namespace flockfork
