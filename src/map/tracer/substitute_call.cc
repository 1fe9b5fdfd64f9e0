#include "map/tracer/substitute_call.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>

#include <optional>

#include "map/tracer/traced_call.h"
#include "protocol/map/substitute_errors.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

enum class CallKind : uint8_t { kOpen, kStat, kStatx, kAccess, kReadLink };

struct PathCall {
  CallKind kind;
  int directory_fd;
  uint64_t path_address;
  uint64_t value;  // The address of the result, or the mode.
};

std::optional<PathCall> DescribeCall(const user_regs_struct& registers) {
  const auto directory_fd = static_cast<int>(registers.rdi);
  switch (registers.orig_rax) {
    case SYS_open:
      return PathCall{CallKind::kOpen, AT_FDCWD, registers.rdi};
    case SYS_openat:
    case SYS_openat2:
      return PathCall{CallKind::kOpen, directory_fd, registers.rsi};
    case SYS_stat:
    case SYS_lstat:
      return PathCall{CallKind::kStat, AT_FDCWD, registers.rdi, registers.rsi};
    case SYS_newfstatat:
      return PathCall{CallKind::kStat, directory_fd, registers.rsi, registers.rdx};
    case SYS_statx:
      return PathCall{CallKind::kStatx, directory_fd, registers.rsi, registers.r8};
    case SYS_access:
      return PathCall{CallKind::kAccess, AT_FDCWD, registers.rdi, registers.rsi};
    case SYS_faccessat:
    case SYS_faccessat2:
      return PathCall{CallKind::kAccess, directory_fd, registers.rsi, registers.rdx};
    case SYS_readlink:
      return PathCall{CallKind::kReadLink, AT_FDCWD, registers.rdi};
    case SYS_readlinkat:
      return PathCall{CallKind::kReadLink, directory_fd, registers.rsi};
    default:
      return std::nullopt;
  }
}

// Returns the number of the input, from 1, whose substitute `call` names, also through links.
std::optional<size_t> FindInputNumber(pid_t tid, const PathCall& call) {
  const std::string directory =
      call.directory_fd == AT_FDCWD ? "cwd" : absl::StrCat("fd/", call.directory_fd);
  const std::string path = ResolveMissingPath(std::filesystem::path(GetProcPath(tid, directory)) /
                                              ReadTraceeString(tid, call.path_address));
  const std::string prefix = absl::StrCat(kSubstituteDirectory, "/", kSubstituteNamePrefix, "_");
  if (fnmatch((prefix + "[1-9].fast[aq]").c_str(), path.c_str(), /*flags=*/0) != 0) {
    return std::nullopt;
  }
  return path[prefix.size()] - '0';
}

// Returns the result for the call.
template <typename Value>
int WriteResult(pid_t tid, uint64_t address, Value value) {
  const iovec local{&value, sizeof value};
  const iovec remote{reinterpret_cast<void*>(address), sizeof value};
  return process_vm_writev(tid, &local, 1, &remote, 1, /*flags=*/0) == sizeof value ? 0 : -EFAULT;
}

}  // namespace

absl::Status CompleteSubstituteCall(pid_t tid, std::span<const int64_t> sizes) {
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, tid, nullptr, &registers) != 0) return absl::OkStatus();
  const std::optional<PathCall> call = DescribeCall(registers);
  if (!call.has_value()) return absl::OkStatus();
  const size_t input_number = FindInputNumber(tid, *call).value_or(SIZE_MAX);
  if (input_number > sizes.size()) return absl::OkStatus();
  const struct stat status = DescribeSubstitute(input_number, sizes[input_number - 1]);
  switch (call->kind) {
    case CallKind::kOpen:
      return MakeMissingShimError(ReadProcLink(tid, "exe").value_or("a subprocess"));
    case CallKind::kStat:
      registers.rax = WriteResult(tid, call->value, status);
      break;
    case CallKind::kStatx:
      registers.rax = WriteResult(tid, call->value, ConvertToStatx(status));
      break;
    case CallKind::kAccess:
      registers.rax = (call->value & (W_OK | X_OK)) == 0 ? 0 : -EACCES;
      break;
    case CallKind::kReadLink:
      registers.rax = -EINVAL;
  }
  ptrace(PTRACE_SETREGS, tid, nullptr, &registers);
  return absl::OkStatus();
}

}  // namespace flockfork
