#include "map/shim/deferred_removals.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <map>

#include "map/shim/call_restart.h"
#include "map/shim/descriptors.h"
#include "map/shim/guest_mutex.h"
#include "map/shim/inherited_files.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/shim.h"
#include "protocol/file_delegation.h"

namespace flockfork {

int InterposeUnlinkAt(int directory_fd, const char* path, int flags) __asm__("unlinkat")
    __attribute__((visibility("default")));
int InterposeUnlink(const char* path) __asm__("unlink") __attribute__((visibility("default")));
int InterposeRemoveDirectory(const char* path) __asm__("rmdir")
    __attribute__((visibility("default")));
int InterposeRemove(const char* path) __asm__("remove") __attribute__((visibility("default")));

namespace {

struct DeferredRemovals {
  GuestMutex mutex;
  // In descending order, a directory follows its entries.
  std::map<std::string, uint64_t, std::greater<>> inodes_by_path ABSL_GUARDED_BY(mutex);
};

// Never destroyed, because programs delete their files in exit handlers.
DeferredRemovals& GetRemovals() {
  static auto* const removals = new DeferredRemovals;
  return *removals;
}

// Returns false if the caller has to make the system call. Allocates only if it defers, since
// unlink can be called in a signal handler.
bool DeferRemoval(int directory_fd, const char* path, bool is_directory) {
  const int64_t start_time_ns = GetTaskStartNanoseconds();
  if (start_time_ns == 0) return false;
  const UniqueFd fd(static_cast<int>(TEMP_FAILURE_RETRY(
      syscall(SYS_openat, directory_fd, path, O_PATH | O_NOFOLLOW | O_CLOEXEC))));
  struct statx status {};
  if (statx(fd.Get(), "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) != 0 ||
      S_ISDIR(status.stx_mode) != is_directory) {
    return false;
  }
  if (GetBirthTimeNanoseconds(status) < start_time_ns) {
    const std::string target = GetDescriptorTarget(fd.Get());
    // A directory of the task can have a link to an old file.
    struct statx directory_status {};
    syscall(SYS_statx, AT_FDCWD, target.substr(0, target.rfind('/') + 1).c_str(), /*flags=*/0,
            STATX_BTIME, &directory_status);
    const bool is_in_new_directory = (directory_status.stx_mask & STATX_BTIME) != 0 &&
                                     GetBirthTimeNanoseconds(directory_status) >= start_time_ns;
    return !is_in_new_directory && LogDeferredRemoval(status.stx_ino, target).ok();
  }
  if (const std::optional<Removal> original = FindOriginalOfCopy(fd.Get())) {
    LogDeferredRemoval(original->id, original->path).IgnoreError();
  }
  return false;
}

}  // namespace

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
  InterceptFileAccess(FileAccess::kChange, directory_fd, path);
  bool is_deferred = false;
  CallShim([&](Shim& /*shim*/) {
    is_deferred = DeferRemoval(directory_fd, path, (flags & AT_REMOVEDIR) != 0);
  });
  if (!is_deferred)
    return CallWithRestart(
        [=] { return static_cast<int>(syscall(SYS_unlinkat, directory_fd, path, flags)); });
  const int saved_errno = errno;
  const int64_t result = TEMP_FAILURE_RETRY(
      syscall(SYS_unlinkat, directory_fd, path, file_delegation::kHideEntryFlag));
  if (result != 0 && errno == ENOTEMPTY) return -1;
  errno = saved_errno;
  return 0;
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
