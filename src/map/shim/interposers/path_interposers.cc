// The libc functions that inspect a path, which can be the substitute of an input.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/next_definition.h"
#include "map/shim/interposers/substitute_lookup.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/runtime/symbol_export.h"
#include "map/shim/shim.h"

namespace flockfork {

int InterposeStat(const char* path, void* status) FF_EXPORT_AS("stat");
int InterposeStat64(const char* path, void* status) FF_EXPORT_AS("stat64") FF_ALIAS_OF("stat");
int InterposeLinkStat(const char* path, void* status) FF_EXPORT_AS("lstat");
int InterposeLinkStat64(const char* path, void* status) FF_EXPORT_AS("lstat64")
    FF_ALIAS_OF("lstat");
int InterposeStatAt(int directory_fd, const char* path, void* status, int flags)
    FF_EXPORT_AS("fstatat");
int InterposeStatAt64(int directory_fd, const char* path, void* status, int flags)
    FF_EXPORT_AS("fstatat64") FF_ALIAS_OF("fstatat");
int InterposeExtendedStat(int directory_fd, const char* path, int flags, unsigned mask,
                          void* status) FF_EXPORT_AS("statx");
int InterposeChangeDirectory(const char* path) FF_EXPORT_AS("chdir");
DIR* InterposeOpenDirectory(const char* path) FF_EXPORT_AS("opendir");
int InterposeAccess(const char* path, int mode) FF_EXPORT_AS("access");
int InterposeAccessAt(int directory_fd, const char* path, int mode, int flags)
    FF_EXPORT_AS("faccessat");
int InterposeEffectiveAccess(const char* path, int mode) FF_EXPORT_AS("euidaccess");
int InterposeShortEffectiveAccess(const char* path, int mode) FF_EXPORT_AS("eaccess")
    FF_ALIAS_OF("euidaccess");
// Programs that were linked against a glibc before 2.33, such as Bioconda's, call these instead.
int InterposeOldStat(int version, const char* path, void* status) FF_EXPORT_AS("__xstat");
int InterposeOldStat64(int version, const char* path, void* status) FF_EXPORT_AS("__xstat64")
    FF_ALIAS_OF("__xstat");
int InterposeOldLinkStat(int version, const char* path, void* status) FF_EXPORT_AS("__lxstat");
int InterposeOldLinkStat64(int version, const char* path, void* status) FF_EXPORT_AS("__lxstat64")
    FF_ALIAS_OF("__lxstat");
int InterposeOldStatAt(int version, int directory_fd, const char* path, void* status, int flags)
    FF_EXPORT_AS("__fxstatat");
int InterposeOldStatAt64(int version, int directory_fd, const char* path, void* status, int flags)
    FF_EXPORT_AS("__fxstatat64") FF_ALIAS_OF("__fxstatat");

namespace {

// Logs whether `path` exists, by the `result` and errno of a call.
void RecordLookup(int64_t result, int directory_fd, const char* path) {
  if (HasTaskLog() && (result == 0 || errno == ENOENT)) {
    const int saved_errno = errno;
    InterceptFileAccess(result == 0 ? FileAccess::kSuccessfulLookup : FileAccess::kFailedLookup,
                        directory_fd, path);
    errno = saved_errno;
  }
}

}  // namespace

int InterposeStatAt(int directory_fd, const char* path, void* status, int flags) {
  const auto result = static_cast<int>(syscall(SYS_newfstatat, directory_fd, path, status, flags));
  RecordLookup(result, directory_fd, path);
  return CompleteStat(result, directory_fd, path, static_cast<struct stat*>(status));
}

int InterposeExtendedStat(int directory_fd, const char* path, int flags, unsigned mask,
                          void* status) {
  const auto result = static_cast<int>(syscall(SYS_statx, directory_fd, path, flags, mask, status));
  RecordLookup(result, directory_fd, path);
  return CompleteStat(result, directory_fd, path, static_cast<struct statx*>(status));
}

int InterposeAccess(const char* path, int mode) {
  const int64_t result = syscall(SYS_access, path, mode);
  RecordLookup(result, AT_FDCWD, path);
  return CompleteAccess(result, AT_FDCWD, path, mode);
}

int InterposeAccessAt(int directory_fd, const char* path, int mode, int flags) {
  const auto next_faccessat = GetNextDefinition<InterposeAccessAt>("faccessat");
  const int result = next_faccessat(directory_fd, path, mode, flags);
  RecordLookup(result, directory_fd, path);
  return CompleteAccess(result, directory_fd, path, mode);
}

// glibc's own would call a stat that cannot be interposed.
int InterposeEffectiveAccess(const char* path, int mode) {
  return faccessat(AT_FDCWD, path, mode, AT_EACCESS);
}

// x86-64 has one version of struct stat.
int InterposeOldStatAt(int /*version*/, int directory_fd, const char* path, void* status,
                       int flags) {
  return InterposeStatAt(directory_fd, path, status, flags);
}

int InterposeOldStat(int /*version*/, const char* path, void* status) {
  return InterposeStat(path, status);
}

int InterposeOldLinkStat(int /*version*/, const char* path, void* status) {
  return InterposeLinkStat(path, status);
}

int InterposeStat(const char* path, void* status) {
  return InterposeStatAt(AT_FDCWD, path, status, 0);
}

int InterposeLinkStat(const char* path, void* status) {
  return InterposeStatAt(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

DIR* InterposeOpenDirectory(const char* path) {
  if (HasTaskLog()) InterceptFileAccess(FileAccess::kListing, AT_FDCWD, path);
  return GetNextDefinition<InterposeOpenDirectory>("opendir")(path);
}

int InterposeChangeDirectory(const char* path) {
  InterceptFileAccess(FileAccess::kLinkResolution, AT_FDCWD, path);
  return static_cast<int>(syscall(SYS_chdir, path));
}

}  // namespace flockfork
