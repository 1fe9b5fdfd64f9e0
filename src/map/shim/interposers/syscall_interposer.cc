// syscall(2), with which a program can bypass the other functions that the shim replaces.
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <string_view>

#include "base/next_definition.h"
#include "map/shim/interposers/substitute_lookup.h"
#include "map/shim/runtime/call_restart.h"
#include "map/shim/runtime/readable_memory.h"
#include "map/shim/runtime/symbol_export.h"
#include "map/shim/shim.h"
#include "map/shim/writable_files.h"

namespace flockfork {

using SyscallFunction = Word(Word number, Word, Word, Word, Word, Word, Word);

SyscallFunction InterposeSyscall FF_EXPORT_AS("syscall");
// The linker's --wrap leads the shim's own calls here.
[[gnu::visibility("hidden")]] SyscallFunction CallNextSyscall __asm__("__wrap_syscall");

namespace {

const char* ConvertToPath(Word argument) { return reinterpret_cast<const char*>(argument); }

template <typename Call>
Word OpenFile(Word directory_argument, Word path_argument, Word flags, Call call) {
  const auto directory_fd = static_cast<int>(directory_argument);
  const char* const path = ConvertToPath(path_argument);
  if (!IsReadableString(path)) return call();
  std::optional<int> fd;
  // Allocators open these files by syscall(2) because they cannot allocate yet.
  if (const std::string_view text = path;
      (!text.starts_with("/proc/") || strstr(path, kSubstituteNamePrefix) != nullptr) &&
      !text.starts_with("/sys/") && (!text.starts_with("/dev/") || text.starts_with("/dev/shm/"))) {
    CallShim(
        [&](Shim& shim) { fd = shim.InterceptOpen(directory_fd, path, static_cast<int>(flags)); });
  }
  if (fd.has_value()) return *fd;
  const Word result = OpenWithRestart(directory_fd, path, call);
  RecordOpenEffect(directory_fd, path);
  return result;
}

}  // namespace

Word CallNextSyscall(Word number, Word first, Word second, Word third, Word fourth, Word fifth,
                     Word sixth) {
  return GetNextDefinition<CallNextSyscall>("syscall")(number, first, second, third, fourth, fifth,
                                                       sixth);
}

// dlsym takes the dynamic linker's lock, which a later caller of futex(2) must not need.
[[gnu::constructor]] static void ResolveNextSyscall() {
  GetNextDefinition<CallNextSyscall>("syscall");
}

Word InterposeSyscall(Word number, Word first, Word second, Word third, Word fourth, Word fifth,
                      Word sixth) {
  const auto call = [=] {
    return CallNextSyscall(number, first, second, third, fourth, fifth, sixth);
  };
  switch (number) {
    case SYS_open:
      return OpenFile(AT_FDCWD, first, second, call);
    case SYS_creat:
      return OpenFile(AT_FDCWD, first, O_CREAT | O_WRONLY | O_TRUNC, call);
    case SYS_openat:
      return OpenFile(first, second, third, call);
    case SYS_openat2: {
      const auto* const how = reinterpret_cast<const open_how*>(third);
      if (!IsReadableMemory(how, sizeof *how) || (how->resolve & RESOLVE_IN_ROOT) != 0) break;
      return OpenFile(first, second, static_cast<Word>(how->flags), call);
    }
    case SYS_statx:
      return CompleteStat(static_cast<int>(call()), static_cast<int>(first), ConvertToPath(second),
                          reinterpret_cast<struct statx*>(fifth));
    case SYS_link:
    case SYS_linkat:
    case SYS_mkdir:
    case SYS_mkdirat:
    case SYS_rename:
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_rmdir:
    case SYS_symlink:
    case SYS_symlinkat:
    case SYS_truncate:
    case SYS_unlink:
    case SYS_unlinkat:
      return CallWithRestart(call);
    default:
      break;
  }
  return CallNextSyscall(number, first, second, third, fourth, fifth, sixth);
}

}  // namespace flockfork
