#include "map/shim/deferred_removals.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <map>

#include "map/shim/descriptors.h"
#include "map/shim/guest_mutex.h"

namespace flockfork {

int InterposeUnlinkAt(int directory_fd, const char* path, int flags) __asm__("unlinkat")
    __attribute__((visibility("default")));
int InterposeUnlink(const char* path) __asm__("unlink") __attribute__((visibility("default")));
int InterposeRemoveDirectory(const char* path) __asm__("rmdir")
    __attribute__((visibility("default")));
int InterposeRemove(const char* path) __asm__("remove") __attribute__((visibility("default")));

namespace {

struct DeferredRemovals {
  std::function<absl::Status(uint64_t, const std::string&)> request_removal;
  timespec clone_start_time{};
  GuestMutex mutex;
  // In descending order, a directory follows its entries.
  std::map<std::string, uint64_t, std::greater<>> inodes_by_path ABSL_GUARDED_BY(mutex);
};

// Set last, in clones. Not in DeferredRemovals, because unlink must not allocate in a signal
// handler.
std::atomic<pid_t> clone_pid = 0;

// Never destroyed, because programs delete their files in exit handlers.
DeferredRemovals& GetRemovals() {
  static auto* const removals = new DeferredRemovals;
  return *removals;
}

bool IsOlderThanClone(const struct statx& status) {
  const statx_timestamp time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_ctime;
  const timespec& start_time = GetRemovals().clone_start_time;
  return time.tv_sec != start_time.tv_sec ? time.tv_sec < start_time.tv_sec
                                          : time.tv_nsec < start_time.tv_nsec;
}

// Returns false if the caller has to make the system call.
bool DeferRemoval(int directory_fd, const char* path, bool is_directory) {
  if (clone_pid != getpid()) return false;  // A child of the clone cannot send messages.
  const UniqueFd fd(
      static_cast<int>(syscall(SYS_openat, directory_fd, path, O_PATH | O_NOFOLLOW | O_CLOEXEC)));
  struct statx status {};
  return statx(fd.Get(), "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) == 0 &&
         S_ISDIR(status.stx_mode) == is_directory && IsOlderThanClone(status) &&
         GetRemovals().request_removal(status.stx_ino, GetDescriptorTarget(fd.Get())).ok();
}

}  // namespace

void RedirectFileRemovals(
    std::function<absl::Status(uint64_t, const std::string&)> request_removal) {
  GetRemovals().request_removal = std::move(request_removal);
  clock_gettime(CLOCK_REALTIME_COARSE, &GetRemovals().clone_start_time);  // As for file times.
  clone_pid = getpid();
}

void ScheduleFileRemoval(uint64_t inode, const std::string& path) {
  const GuestMutexLock lock(&GetRemovals().mutex);
  GetRemovals().inodes_by_path[path] = inode;
}

void RemoveScheduledFiles() {
  const GuestMutexLock lock(&GetRemovals().mutex);
  for (const auto& [path, inode] : GetRemovals().inodes_by_path) {
    struct stat status {};
    if (lstat(path.c_str(), &status) == 0 && status.st_ino == inode) InterposeRemove(path.c_str());
  }
}

int InterposeUnlinkAt(int directory_fd, const char* path, int flags) {
  if (DeferRemoval(directory_fd, path, (flags & AT_REMOVEDIR) != 0)) return 0;
  return static_cast<int>(syscall(SYS_unlinkat, directory_fd, path, flags));
}

int InterposeUnlink(const char* path) { return InterposeUnlinkAt(AT_FDCWD, path, 0); }

int InterposeRemoveDirectory(const char* path) {
  return InterposeUnlinkAt(AT_FDCWD, path, AT_REMOVEDIR);
}

int InterposeRemove(const char* path) {
  const int result = InterposeUnlink(path);
  return result != 0 && errno == EISDIR ? InterposeRemoveDirectory(path) : result;
}

}  // namespace flockfork
