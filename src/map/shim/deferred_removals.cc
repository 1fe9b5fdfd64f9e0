#include "map/shim/deferred_removals.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <map>

#include "map/shim/runtime/call_restart.h"
#include "map/shim/runtime/guest_mutex.h"
#include "map/shim/shim.h"
#include "protocol/view_inode.h"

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

}  // namespace

void ScheduleFileRemoval(uint64_t inode, const std::string& path) {
  const GuestMutexLock lock(&GetRemovals().mutex);
  GetRemovals().inodes_by_path[path] = inode;
}

void RemoveScheduledFiles() {
  const GuestMutexLock lock(&GetRemovals().mutex);
  for (const auto& [path, inode] : GetRemovals().inodes_by_path) {
    struct stat status {};
    if (lstat(path.c_str(), &status) == 0 && GetComparableInode(status.st_ino) == inode)
      InterposeRemove(path.c_str());
  }
}

int InterposeUnlinkAt(int directory_fd, const char* path, int flags) {
  InterceptFileAccess(FileAccess::kChange, directory_fd, path);
  return CallWithRestart(
      [=] { return static_cast<int>(syscall(SYS_unlinkat, directory_fd, path, flags)); });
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
