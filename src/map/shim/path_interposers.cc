// With --collect-directory, a task's files have no path that the kernel could resolve. The daemon
// can answer open(2) for them, but not stat(2) or chdir(2), so these go through a descriptor.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <optional>

#include "base/next_definition.h"
#include "base/unique_fd.h"
#include "map/shim/call_restart.h"
#include "map/shim/failed_lookup.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/python_caller.h"
#include "map/shim/shim.h"
#include "map/shim/substitute_lookup.h"
#include "map/shim/symbol_export.h"
#include "protocol/file_delegation.h"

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
char* InterposeGetDirectory(char* buffer, size_t size) FF_EXPORT_AS("getcwd");
char* InterposeCheckedGetDirectory(char* buffer, size_t size, size_t capacity)
    FF_EXPORT_AS("__getcwd_chk");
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

// Returns std::nullopt if the kernel has to resolve `path`, and an invalid descriptor, with errno
// set, if the task has no such file. Async-signal-safe.
std::optional<UniqueFd> OpenPathIfCollecting(int directory_fd, const char* path, int at_flags) {
  if (!file_delegation::IsDelegating()) return std::nullopt;
  const int saved_errno = errno;
  const int flags = O_PATH | O_CLOEXEC | ((at_flags & AT_SYMLINK_NOFOLLOW) != 0 ? O_NOFOLLOW : 0);
  UniqueFd fd(static_cast<int>(TEMP_FAILURE_RETRY(syscall(SYS_openat, directory_fd, path, flags))));
  if (!fd.IsValid() && errno == ENOENT && *path != '\0') return fd;
  errno = saved_errno;
  return fd.IsValid() ? std::optional(std::move(fd)) : std::nullopt;
}

// Repeats a call that has failed for the path of a working directory that the task's host lacks.
template <typename Function>
int64_t RetryWithSubstitute(int64_t result, const char* path, Function function) {
  if (result == 0 || errno != ENOENT) return result;
  CallShim([&](Shim& /*shim*/) {
    if (const auto substitute = FindWorkingDirectorySubstitute(path))
      result = function(substitute->c_str());
  });
  return result;
}

// For the calls whose first arguments are a directory and a path.
template <typename Function>
int CallWithPath(int directory_fd, const char* path, int flags, Function function) {
  const std::optional<UniqueFd> fd = OpenPathIfCollecting(directory_fd, path, flags);
  int64_t result = -1;
  if (!fd.has_value()) {
    result = function(directory_fd, path, flags);
  } else if (fd->IsValid()) {
    result = function(fd->Get(), "", flags | AT_EMPTY_PATH);
  }
  if (result != 0 && errno == ENOENT) {
    CallShim([&](Shim& shim) {
      const UniqueFd stub = shim.CreateInputStub(directory_fd, path);
      if (stub.IsValid()) result = function(stub.Get(), "", flags | AT_EMPTY_PATH);
    });
  }
  result = RetryWithSubstitute(result, path,
                               [&](const char* name) { return function(AT_FDCWD, name, flags); });
  return ReportLookup(result, directory_fd, path, flags);
}

}  // namespace

int InterposeStatAt(int directory_fd, const char* path, void* status, int flags) {
  const int result =
      CallWithPath(directory_fd, path, flags, [=](int fd, const char* name, int at_flags) {
        return syscall(SYS_newfstatat, fd, name, status, at_flags);
      });
  return CompleteStat(result, directory_fd, path, static_cast<struct stat*>(status));
}

int InterposeExtendedStat(int directory_fd, const char* path, int flags, unsigned mask,
                          void* status) {
  const int result =
      CallWithPath(directory_fd, path, flags, [=](int fd, const char* name, int at_flags) {
        return syscall(SYS_statx, fd, name, at_flags, mask, status);
      });
  return CompleteStat(result, directory_fd, path, static_cast<struct statx*>(status));
}

int InterposeAccess(const char* path, int mode) {
  const auto check_access = [=](const char* name) {
    return CallWithRestart([=] { return syscall(SYS_access, name, mode); });
  };
  const int64_t result = RetryWithSubstitute(check_access(path), path, check_access);
  return CompleteAccess(ReportLookup(result, AT_FDCWD, path, /*flags=*/0), AT_FDCWD, path, mode);
}

int InterposeAccessAt(int directory_fd, const char* path, int mode, int flags) {
  const auto next_faccessat = GetNextDefinition<InterposeAccessAt>("faccessat");
  const auto check_access = [=](int fd, const char* name) {
    return CallWithRestart([=] { return next_faccessat(fd, name, mode, flags); });
  };
  const int64_t result =
      RetryWithSubstitute(check_access(directory_fd, path), path,
                          [&](const char* name) { return check_access(AT_FDCWD, name); });
  return CompleteAccess(ReportLookup(result, directory_fd, path, flags), directory_fd, path, mode);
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

int InterposeChangeDirectory(const char* path) {
  InterceptFileAccess(FileAccess::kLinkResolution, AT_FDCWD, path);
  const std::optional<UniqueFd> fd = OpenPathIfCollecting(AT_FDCWD, path, 0);
  if (fd.has_value() && fd->IsValid()) return fchdir(fd->Get());
  int64_t result = fd.has_value() ? -1 : syscall(SYS_chdir, path);
  result =
      RetryWithSubstitute(result, path, [](const char* name) { return syscall(SYS_chdir, name); });
  return ReportLookup(result, AT_FDCWD, path, /*flags=*/0);
}

// On a host that lacks the working directory, a task is in a deleted one.
char* InterposeGetDirectory(char* buffer, size_t size) {
  char* const result = GetNextDefinition<InterposeGetDirectory>("getcwd")(buffer, size);
  if (result != nullptr || errno != ENOENT) return result;
  std::optional<std::string> path;
  CallShim([&path](Shim& /*shim*/) {
    // Python raises an error instead. With the path, multiprocessing would restart failing workers
    // forever.
    if (!HasPythonInterpreter()) path = FindTaskWorkingDirectory();
  });
  if (!path.has_value()) return nullptr;
  if (size != 0 && size <= path->size()) {
    errno = ERANGE;
    return nullptr;
  }
  void* const copy = buffer != nullptr ? buffer : malloc(std::max(size, path->size() + 1));
  return copy == nullptr ? nullptr
                         : static_cast<char*>(memcpy(copy, path->c_str(), path->size() + 1));
}

char* InterposeCheckedGetDirectory(char* buffer, size_t size, size_t capacity) {
  FF_CHECK(size <= capacity);
  return InterposeGetDirectory(buffer, size);
}

}  // namespace flockfork
