#include "map/shim/sandbox_check.h"

#include <dlfcn.h>
#include <flockfork.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>

#include "base/pipe.h"
#include "base/text_file.h"
#include "protocol/guest_protocol.h"
#include "protocol/map/shim_config.h"

namespace flockfork {

namespace {

// Writes a refusal to `pipe_fd`. Other errors, such as a timeout, can be gone by the time of the
// fork.
[[noreturn]] void ReportCheck(int pipe_fd) {
  dup2(pipe_fd, STDOUT_FILENO);
  close(STDIN_FILENO);
  close_range(STDERR_FILENO, ~0U, 0);  // The program may yet close those that cannot be forked.
  const int result = ff_check_fork();
  if (result == -ENOTSUP || result == -EPERM || result == -EACCES) {
    dprintf(STDOUT_FILENO, "%s", ff_get_last_error());
  } else if (std::array<char*, 1> no_strings{};
             prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
             execve("", no_strings.data(), no_strings.data()) == 0 || errno != ENOENT) {
    dprintf(STDOUT_FILENO,
            "a seccomp filter denies execve or prctl, with which a clone starts flockfork-worker; "
            "allow both calls");
  }
  _exit(EXIT_SUCCESS);
}

absl::Status CheckIsVisible(const char* path) {
  if (path == nullptr || access(path, F_OK) == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "cannot fork: the program's sandbox lacks %s; bind its directory there at the same path",
      path));
}

}  // namespace

absl::Status CheckSandbox() {
  FF_RETURN_IF_ERROR(CheckIsVisible(std::getenv(guest_protocol::kSocketPathVariable)));
  if (getpid() == 1) {
    return absl::FailedPreconditionError(
        "cannot fork: the program has PID 1; start it from an init process, as bwrap does without "
        "--as-pid-1");
  }
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
  const pid_t pid = fork();
  if (pid < 0) return MakeErrnoError("fork(2) failed");
  if (pid == 0) ReportCheck(pipe.write_end.Get());
  pipe.write_end.Reset();
  const std::string report =
      ReadToEnd(pipe.read_end.Get(), "a pipe", guest_protocol::kMaxErrorTextBytes).value_or("");
  int wait_status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0));
  if (WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGSYS) {
    return absl::FailedPreconditionError(
        "cannot fork: a seccomp filter kills the program at a system call of ff_fork; make the "
        "filter return an error instead, as SystemCallErrorNumber=EPERM does in a systemd unit");
  }
  return report.empty() ? absl::OkStatus()
                        : absl::FailedPreconditionError("cannot fork: " + report);
}

absl::Status CheckShimIsInherited() {
  if (!ImportShimConfig().has_value()) {
    return absl::FailedPreconditionError(
        "cannot fork: bwrap has cleared the environment, in which LD_PRELOAD and FLOCKFORK_* must "
        "reach the program; replace --clearenv with --unsetenv");
  }
  Dl_info shim{};
  dladdr(reinterpret_cast<void*>(&CheckSandbox), &shim);
  FF_RETURN_IF_ERROR(CheckIsVisible(shim.dli_fname));
  if (access("/proc/self/fd", F_OK) == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "cannot fork: the program's sandbox lacks /proc; add --proc /proc");
}

}  // namespace flockfork
