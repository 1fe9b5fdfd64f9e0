#include "map/tracer/traced_call.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#include <array>
#include <climits>
#include <csignal>
#include <filesystem>

#include "map/executable_file.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/runtime/clone_marker.h"
#include "map/tracer/substitute_call.h"
#include "protocol/map/control_protocol.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

constexpr char kShimSuffix[] = "/libflockfork_map.so";

// One system call, before the kernel executes it.
class TracedCall {
 public:
  explicit TracedCall(pid_t tid) : tid_(tid) {}

  bool NeedsDetachment() const { return needs_detachment_; }

  absl::Status LogCall(uint64_t number, const uint64_t* arguments) {
    const auto read_path = [&](size_t index) { return ReadPath(AT_FDCWD, arguments[index]); };
    const auto read_path_at = [&](size_t index) {
      return ReadPath(static_cast<int>(arguments[index]), arguments[index + 1]);
    };
    switch (number) {
      case SYS_open:
        return LogOpen(read_path(0), arguments[1]);
      case SYS_openat:
        return LogOpen(read_path_at(0), arguments[2]);
      case SYS_openat2:  // The flags are the first field of struct open_how.
        return LogOpen(read_path_at(0), ptrace(PTRACE_PEEKDATA, tid_, arguments[2], nullptr));
      case SYS_execve:
        return LogExecution(read_path(0));
      case SYS_execveat:
        return LogExecution(read_path_at(0));
      case SYS_rename:
        FF_RETURN_IF_ERROR(LogChange(read_path(1)));
        [[fallthrough]];
      case SYS_creat:
      case SYS_truncate:
      case SYS_unlink:
      case SYS_rmdir:
        return LogChange(read_path(0));
      case SYS_renameat:
      case SYS_renameat2:
        FF_RETURN_IF_ERROR(LogChange(read_path_at(2)));
        [[fallthrough]];
      case SYS_unlinkat:
        return LogChange(read_path_at(0));
      case SYS_access:
      case SYS_lstat:
      case SYS_stat:
        return HasFileLog() ? LogLookup(read_path(0)) : absl::OkStatus();
      case SYS_faccessat:
      case SYS_faccessat2:
      case SYS_newfstatat:
      case SYS_statx:
        return HasFileLog() ? LogLookup(read_path_at(0)) : absl::OkStatus();
      case SYS_chdir:
      case SYS_readlink:
        return LogAccess(FileAccess::kLinkResolution, read_path(0));
      case SYS_readlinkat:
        return LogAccess(FileAccess::kLinkResolution, read_path_at(0));
      default:
        return absl::OkStatus();
    }
  }

 private:
  // Returns an empty string if the path means something else in this process.
  std::string LocatePath(int directory_fd, std::string path) const {
    if (path.ends_with(kShimSuffix)) return path;
    std::error_code error;
    if (path.empty() || !fs::equivalent(GetProcPath(tid_, "ns/mnt"), "/proc/self/ns/mnt", error))
      return "";
    if (!path.starts_with('/')) {
      const std::string name = directory_fd == AT_FDCWD ? "cwd" : absl::StrCat("fd/", directory_fd);
      const std::string directory = ReadProcLink(tid_, name).value_or("");
      if (!directory.starts_with('/') || directory.ends_with(" (deleted)")) return "";
      path = fs::path(directory) / path;
    }
    const bool is_device = path.starts_with("/dev/") && !path.starts_with("/dev/shm/");
    return is_device || path.starts_with("/proc/") || path == "/etc/ld.so.cache" ? "" : path;
  }

  std::string ReadPath(int directory_fd, uint64_t address) const {
    return LocatePath(directory_fd, ReadTraceeString(tid_, address));
  }

  fs::path ReadExecutablePath() const { return ReadProcLink(tid_, "exe").value_or(""); }

  static absl::Status LogAccess(FileAccess access, const std::string& path) {
    return path.empty() ? absl::OkStatus() : LogFileAccess(access, AT_FDCWD, path.c_str());
  }

  static absl::Status LogLookup(const std::string& path) {
    if (access(path.c_str(), F_OK) == 0) return LogAccess(FileAccess::kSuccessfulLookup, path);
    return errno == ENOENT ? LogAccess(FileAccess::kFailedLookup, path) : absl::OkStatus();
  }

  static absl::Status LogChange(const std::string& path) {
    return LogAccess(FileAccess::kChange, path);
  }

  absl::Status LogOpen(const std::string& path, uint64_t flags) {
    if (path.ends_with(kShimSuffix)) {
      needs_detachment_ = !IsGoProgram(ReadExecutablePath());
      return absl::OkStatus();
    }
    if (path.empty()) return absl::OkStatus();
    return LogFileOpen(AT_FDCWD, path.c_str(), static_cast<int>(flags));
  }

  absl::Status LogExecution(const std::string& path) {
    struct stat status {};
    if (stat(path.c_str(), &status) != 0) return absl::OkStatus();
    needs_detachment_ = (status.st_mode & (S_ISUID | S_ISGID)) != 0 ||
                        getxattr(path.c_str(), "security.capability", nullptr, 0) > 0;
    return LogAccess(FileAccess::kRead, path);
  }

  const pid_t tid_;
  bool needs_detachment_ = false;
};

}  // namespace

std::string ReadTraceeString(pid_t tid, uint64_t address) {
  std::array<char, PATH_MAX + 1> bytes{};
  const iovec local{bytes.data(), PATH_MAX};
  const iovec remote{reinterpret_cast<void*>(address), PATH_MAX};
  process_vm_readv(tid, &local, 1, &remote, 1, /*flags=*/0);
  return bytes.data();
}

bool InspectSystemCall(pid_t tid, const std::string& socket_path,
                       std::span<const int64_t> input_sizes) {
  __ptrace_syscall_info information{};
  ptrace(PTRACE_GET_SYSCALL_INFO, tid, sizeof information, &information);
  if (information.arch != AUDIT_ARCH_X86_64) return true;
  TracedCall call(tid);
  absl::Status status;
  if (information.op == PTRACE_SYSCALL_INFO_ENTRY) {
    status = call.LogCall(information.entry.nr, information.entry.args);
  } else if (information.op == PTRACE_SYSCALL_INFO_EXIT && information.exit.rval == -ENOENT) {
    status = CompleteSubstituteCall(tid, input_sizes);
  }
  if (status.ok()) return !call.NeedsDetachment();
  ptrace(PTRACE_SETOPTIONS, tid, nullptr, intptr_t{PTRACE_O_EXITKILL});
  const std::optional<pid_t> clone_pid = FindClonePid();
  if (!clone_pid.has_value()) map_protocol::ReportFailureAndExit(socket_path, status);
  // The task's process might ignore the failure. This process has no standard error of its own.
  const UniqueFd error_fd(
      open(GetProcPath(*clone_pid, "fd/2").c_str(), O_WRONLY | O_APPEND | O_NONBLOCK | O_CLOEXEC));
  dup2(error_fd.Get(), STDERR_FILENO);
  map_protocol::PrintError(status);
  kill(*clone_pid, SIGKILL);
  _exit(EXIT_FAILURE);
}

}  // namespace flockfork
