// The libc functions that the shim replaces. Each has a C++ name and libc's name as its symbol, so
// that it does not collide with the fortified inline definitions in libc's headers.

#include <fcntl.h>

#include <cstdarg>
#include <cstdio>
#include <string_view>

#include "map/shim/runtime/call_restart.h"
#include "map/shim/runtime/readable_memory.h"
#include "map/shim/runtime/shim_thread.h"
#include "map/shim/runtime/symbol_export.h"
#include "map/shim/shim.h"
#include "map/shim/writable_files.h"

namespace flockfork {

// On x86-64, each large-file variant equals the plain function.
int InterposeOpen(const char* path, int flags, ...) FF_EXPORT_AS("open");
int InterposeOpen64(const char* path, int flags, ...) FF_EXPORT_AS("open64") FF_ALIAS_OF("open");
int InterposeCheckedOpen(const char* path, int flags, ...) FF_EXPORT_AS("__open_2")
    FF_ALIAS_OF("open");
int InterposeCheckedOpen64(const char* path, int flags, ...) FF_EXPORT_AS("__open64_2")
    FF_ALIAS_OF("open");
int InterposeOpenAt(int directory_fd, const char* path, int flags, ...) FF_EXPORT_AS("openat");
int InterposeOpenAt64(int directory_fd, const char* path, int flags, ...) FF_EXPORT_AS("openat64")
    FF_ALIAS_OF("openat");
int InterposeCheckedOpenAt(int directory_fd, const char* path, int flags, ...)
    FF_EXPORT_AS("__openat_2") FF_ALIAS_OF("openat");
int InterposeCheckedOpenAt64(int directory_fd, const char* path, int flags, ...)
    FF_EXPORT_AS("__openat64_2") FF_ALIAS_OF("openat");
int InterposeCreate(const char* path, mode_t mode) FF_EXPORT_AS("creat");
int InterposeCreate64(const char* path, mode_t mode) FF_EXPORT_AS("creat64") FF_ALIAS_OF("creat");
FILE* InterposeOpenStream(const char* path, const char* mode) FF_EXPORT_AS("fopen");
FILE* InterposeOpenStream64(const char* path, const char* mode) FF_EXPORT_AS("fopen64")
    FF_ALIAS_OF("fopen");
FILE* InterposeReopenStream(const char* path, const char* mode, FILE* stream)
    FF_EXPORT_AS("freopen");
FILE* InterposeReopenStream64(const char* path, const char* mode, FILE* stream)
    FF_EXPORT_AS("freopen64") FF_ALIAS_OF("freopen");
ssize_t InterposeRead(int fd, void* buffer, size_t size) FF_EXPORT_AS("read");
ssize_t InterposeCheckedRead(int fd, void* buffer, size_t size, size_t capacity)
    FF_EXPORT_AS("__read_chk");

namespace {

// The env of a script's #! line opens no file, and only it has the script's name.
// The shim's check of the sandbox calls fork(2), which is safest before the program has threads.
[[gnu::constructor]] void CreateShim() {
  CallShim([](Shim& /*shim*/) {});
}

std::optional<int> InterceptOpen(int directory_fd, const char* path, int flags) {
  std::optional<int> fd;
  if (!is_inside_shim && IsReadableString(path)) {
    CallShim([&](Shim& shim) { fd = shim.InterceptOpen(directory_fd, path, flags); });
  }
  return fd;
}

int OpenFile(int directory_fd, const char* path, int flags, va_list arguments) {
  static auto* const next_openat = FindNextDefinition<int(int, const char*, int, ...)>("openat");
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  const std::optional<int> fd = InterceptOpen(directory_fd, path, flags);
  if (fd.has_value()) return *fd;
  const int result = OpenWithRestart(directory_fd, path,
                                     [=] { return next_openat(directory_fd, path, flags, mode); });
  RecordOpenEffect(directory_fd, path);
  return result;
}

// Returns those flags of open(2) that matter to the shim.
int ParseStreamMode(std::string_view mode) {
  mode = mode.substr(0, mode.find(','));
  const auto has_letter = [mode](char letter) { return mode.find(letter) != std::string::npos; };
  return (mode.starts_with('r') && !has_letter('+') ? O_RDONLY : O_RDWR) |
         (mode.starts_with('w') ? O_TRUNC : 0) | (mode.starts_with('a') ? O_APPEND : 0) |
         (has_letter('e') ? O_CLOEXEC : 0);
}

// An ordinary FILE reads through an internal function of libc that cannot be interposed.
FILE* OpenPlaceholderStream(int fd) {
  const cookie_io_functions_t functions{
      .read =
          [](void* cookie, char* buffer, size_t size) {
            return InterposeRead(static_cast<UniqueFd*>(cookie)->Get(), buffer, size);
          },
      .close =
          [](void* cookie) {
            delete static_cast<UniqueFd*>(cookie);
            return 0;
          }};
  FILE* stream = fopencookie(new UniqueFd(fd), "r", functions);
  if (stream != nullptr) stream->_fileno = fd;  // std::ifstream reads from fileno(stream).
  return stream;
}

}  // namespace

int InterposeOpen(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int fd = OpenFile(AT_FDCWD, path, flags, arguments);
  va_end(arguments);
  return fd;
}

int InterposeOpenAt(int directory_fd, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int fd = OpenFile(directory_fd, path, flags, arguments);
  va_end(arguments);
  return fd;
}

int InterposeCreate(const char* path, mode_t mode) {
  return InterposeOpen(path, O_CREAT | O_WRONLY | O_TRUNC, mode);
}

FILE* InterposeOpenStream(const char* path, const char* mode) {
  static auto* const next_fopen = FindNextDefinition<FILE*(const char*, const char*)>("fopen");
  const int flags = ParseStreamMode(mode);
  const std::optional<int> fd = InterceptOpen(AT_FDCWD, path, flags);
  if (!fd.has_value()) {
    return RecordStreamOpen(
        path, OpenWithRestart(AT_FDCWD, path, [=] { return next_fopen(path, mode); }), mode);
  }
  bool is_placeholder = false;
  CallShim([&](Shim& shim) { is_placeholder = shim.IsPlaceholder(*fd); });
  if (is_placeholder) return OpenPlaceholderStream(*fd);
  return fdopen(*fd, (flags & O_ACCMODE) == O_RDONLY ? "r" : "w");
}

FILE* InterposeReopenStream(const char* path, const char* mode, FILE* stream) {
  static auto* const next_freopen =
      FindNextDefinition<FILE*(const char*, const char*, FILE*)>("freopen");
  const UniqueFd fd(InterceptOpen(AT_FDCWD, path, ParseStreamMode(mode)).value_or(-1));
  if (!fd.IsValid()) return RecordStreamOpen(path, next_freopen(path, mode, stream), mode);
  if (next_freopen("/dev/null", mode, stream) == nullptr) return nullptr;
  return ReplaceDescriptor(fileno(stream), fd.Get()).ok() ? stream : nullptr;
}

ssize_t InterposeRead(int fd, void* buffer, size_t size) {
  static auto* const next_read = FindNextDefinition<ssize_t(int, void*, size_t)>("read");
  // tcmalloc calls read inside its first malloc, where the shim cannot be created.
  if (Shim::HasPlaceholders()) CallShim([fd](Shim& shim) { shim.InterceptRead(fd); });
  return next_read(fd, buffer, size);
}

ssize_t InterposeCheckedRead(int fd, void* buffer, size_t size, size_t capacity) {
  FF_CHECK(size <= capacity);
  return InterposeRead(fd, buffer, size);
}

}  // namespace flockfork
