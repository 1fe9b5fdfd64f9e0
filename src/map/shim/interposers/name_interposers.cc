// The libc functions that rename a file, create a directory or resolve a symbolic link.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "map/shim/interposers/substitute_lookup.h"
#include "map/shim/runtime/call_restart.h"
#include "map/shim/runtime/readable_memory.h"
#include "map/shim/runtime/symbol_export.h"
#include "map/shim/shim.h"

namespace flockfork {

int InterposeRename(const char* path, const char* new_path) FF_EXPORT_AS("rename");
int InterposeRenameAt(int directory_fd, const char* path, int new_directory_fd,
                      const char* new_path) FF_EXPORT_AS("renameat");
int InterposeRenameWithFlags(int directory_fd, const char* path, int new_directory_fd,
                             const char* new_path, unsigned flags) FF_EXPORT_AS("renameat2");
int InterposeMakeDirectory(const char* path, mode_t mode) FF_EXPORT_AS("mkdir");
int InterposeMakeDirectoryAt(int directory_fd, const char* path, mode_t mode)
    FF_EXPORT_AS("mkdirat");
ssize_t InterposeReadLink(const char* path, char* buffer, size_t size) FF_EXPORT_AS("readlink");
char* InterposeResolvePath(const char* path, char* buffer) FF_EXPORT_AS("realpath");
char* InterposeCheckedResolvePath(const char* path, char* buffer, size_t size)
    FF_EXPORT_AS("__realpath_chk");

int InterposeRenameWithFlags(int directory_fd, const char* path, int new_directory_fd,
                             const char* new_path, unsigned flags) {
  InterceptFileAccess(FileAccess::kChange, directory_fd, path);
  InterceptFileAccess(FileAccess::kChange, new_directory_fd, new_path);
  return CallWithRestart([=] {
    return static_cast<int>(syscall(flags == 0 ? SYS_renameat : SYS_renameat2, directory_fd, path,
                                    new_directory_fd, new_path, flags));
  });
}

int InterposeRenameAt(int directory_fd, const char* path, int new_directory_fd,
                      const char* new_path) {
  return InterposeRenameWithFlags(directory_fd, path, new_directory_fd, new_path, /*flags=*/0);
}

int InterposeRename(const char* path, const char* new_path) {
  return InterposeRenameAt(AT_FDCWD, path, AT_FDCWD, new_path);
}

int InterposeMakeDirectoryAt(int directory_fd, const char* path, mode_t mode) {
  if (IsReadableString(path))
    CallShim([=](Shim& shim) { shim.InterceptMakeDirectory(directory_fd, path); });
  return CallWithRestart(
      [=] { return static_cast<int>(syscall(SYS_mkdirat, directory_fd, path, mode)); });
}

int InterposeMakeDirectory(const char* path, mode_t mode) {
  return InterposeMakeDirectoryAt(AT_FDCWD, path, mode);
}

ssize_t InterposeReadLink(const char* path, char* buffer, size_t size) {
  const ssize_t result = syscall(SYS_readlink, path, buffer, size);
  // jemalloc reads this link before it can allocate.
  if (result >= 0 && !std::string_view(path).ends_with("malloc.conf")) {
    InterceptFileAccess(FileAccess::kLinkResolution, AT_FDCWD, path);
  }
  return CompleteReadLink(result, path);
}

char* InterposeResolvePath(const char* path, char* buffer) {
  // The older version of the symbol rejects a null `buffer`.
  static auto* const next_realpath =
      reinterpret_cast<decltype(&InterposeResolvePath)>(dlvsym(RTLD_NEXT, "realpath", "GLIBC_2.3"));
  InterceptFileAccess(FileAccess::kLinkResolution, AT_FDCWD, path);
  return CompleteRealPath(next_realpath(path, buffer), path, buffer);
}

char* InterposeCheckedResolvePath(const char* path, char* buffer, size_t size) {
  FF_CHECK(size >= PATH_MAX);
  return InterposeResolvePath(path, buffer);
}

}  // namespace flockfork
