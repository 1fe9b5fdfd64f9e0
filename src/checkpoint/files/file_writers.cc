#include "checkpoint/files/file_writers.h"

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
#include <map>

namespace flockfork {
namespace {

// On these, no write can reach the page cache before it has set the timestamps, unless a lease or
// a WriterWatch shows the writer. Every other type is presumed to lack that property.
constexpr int64_t kLocalTypes[] = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                   F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC};
constexpr int64_t kImmutableTypes[] = {SQUASHFS_MAGIC, EROFS_SUPER_MAGIC_V1, ISOFS_SUPER_MAGIC};
constexpr int64_t kInMemoryTypes[] = {TMPFS_MAGIC, HUGETLBFS_MAGIC, RAMFS_MAGIC};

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

// The inotify instance of all ModificationWatch objects. Each watch ends with its first event.
class SharedInotify {
 public:
  static SharedInotify& GetInstance() {
    static auto* const instance = new SharedInotify;
    return *instance;
  }

  // Returns the watch descriptor, or -1.
  int AddWatch(int fd) {
    const absl::MutexLock lock(&mutex_);
    if (!events_.IsValid()) events_.Reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    const int watch_descriptor =
        inotify_add_watch(events_.Get(), absl::StrCat("/proc/self/fd/", fd).c_str(),
                          IN_MODIFY | IN_CLOSE_WRITE | IN_ONESHOT | IN_MASK_ADD);
    if (watch_descriptor >= 0) ++reference_counts_[watch_descriptor];
    return watch_descriptor;
  }

  void RemoveWatch(int watch_descriptor) {
    const absl::MutexLock lock(&mutex_);
    const auto entry = reference_counts_.find(watch_descriptor);
    if (entry != reference_counts_.end() && --entry->second == 0) {
      inotify_rm_watch(events_.Get(), watch_descriptor);
    }
    ReadEvents();
  }

  bool HasEnded(int watch_descriptor) {
    const absl::MutexLock lock(&mutex_);
    ReadEvents();
    return !reference_counts_.contains(watch_descriptor);
  }

 private:
  void ReadEvents() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    inotify_event event{};
    while (read(events_.Get(), &event, sizeof event) > 0) {
      reference_counts_.erase(event.wd);
      if (event.mask != IN_Q_OVERFLOW) continue;
      for (const auto& entry : std::exchange(reference_counts_, {})) {
        inotify_rm_watch(events_.Get(), entry.first);
      }
    }
  }

  absl::Mutex mutex_;
  UniqueFd events_ ABSL_GUARDED_BY(mutex_);
  std::map<int, size_t> reference_counts_ ABSL_GUARDED_BY(mutex_);  // By watch descriptor.
};

}  // namespace

int64_t GetFileSystemType(int fd) {
  struct statfs file_system {};
  return fstatfs(fd, &file_system) == 0 ? file_system.f_type : 0;
}

FileSystemKind GetFileSystemKind(int fd) {
  const int64_t type = GetFileSystemType(fd);
  if (std::ranges::count(kLocalTypes, type) > 0) return FileSystemKind::kLocal;
  if (std::ranges::count(kImmutableTypes, type) > 0) return FileSystemKind::kImmutable;
  if (std::ranges::count(kInMemoryTypes, type) > 0) return FileSystemKind::kInMemory;
  return FileSystemKind::kOther;
}

bool MayHaveHiddenWriters(int fd, FileSystemKind kind, bool is_private_description) {
  if (kind == FileSystemKind::kImmutable) return false;
  const int64_t type = GetFileSystemType(fd);
  // NFS denies a lease without a delegation, but statx(2) writes back this host's dirty pages.
  if (type == NFS_SUPER_MAGIC) return false;
  // Memory objects are created open for writing without being counted as such.
  if (struct stat status{};
      kind == FileSystemKind::kInMemory && (fstat(fd, &status) != 0 || status.st_nlink == 0)) {
    return true;
  }
  const int error = is_private_description ? ProbeReadLease(fd) : EACCES;
  if (error != 0) return error == EAGAIN || kind != FileSystemKind::kOther;
  // A mapping on overlayfs refers to the underlying file, so the lease ignores it.
  return type == OVERLAYFS_SUPER_MAGIC && !WriteBackDirtyPages(fd);
}

ModificationWatch::ModificationWatch(int fd)
    : fd_(fd), watch_descriptor_(SharedInotify::GetInstance().AddWatch(fd)) {}

ModificationWatch::~ModificationWatch() {
  SharedInotify::GetInstance().RemoveWatch(watch_descriptor_);
}

// The kernel queues IN_CLOSE_WRITE before the writer stops counting for the lease.
bool ModificationWatch::MayBeModified() const {
  return ProbeReadLease(fd_) != 0 || SharedInotify::GetInstance().HasEnded(watch_descriptor_);
}

std::unique_ptr<WriterWatch> WriterWatch::Create(int fd) {
  UniqueFd events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const std::string path = absl::StrCat("/proc/self/fd/", fd);
  if (inotify_add_watch(events.Get(), path.c_str(), IN_OPEN | IN_MODIFY | IN_CLOSE_WRITE) < 0) {
    return nullptr;
  }
  return std::unique_ptr<WriterWatch>(new WriterWatch(fd, std::move(events)));
}

void WriterWatch::ReadEvents() {
  inotify_event event{};  // The events of a regular file have no name.
  while (read(events_.Get(), &event, sizeof event) > 0) {
    (event.mask == IN_OPEN ? has_unprobed_open_ : has_seen_writer_) = true;
  }
}

// The kernel queues IN_OPEN before open(2) returns, and IN_CLOSE_WRITE before the writer stops
// counting. So after each IN_OPEN, a writer appears in the lease probe or in the next events.
bool WriterWatch::HasSeenWriter() {
  const absl::MutexLock lock(&mutex_);
  for (ReadEvents(); !has_seen_writer_ && std::exchange(has_unprobed_open_, false); ReadEvents()) {
    has_seen_writer_ = ProbeReadLease(fd_) != 0;
  }
  return has_seen_writer_;
}

bool WriterWatch::HasSeenClosedWriter() {
  const absl::MutexLock lock(&mutex_);
  ReadEvents();
  return has_seen_writer_;
}

}  // namespace flockfork
