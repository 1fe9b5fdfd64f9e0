#include "guest/capture_child.h"

#include <dlfcn.h>
#include <poll.h>
#include <stdio_ext.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/socket_io.h"
#include "guest/last_error.h"
#include "guest/module_paths.h"
#include "guest/sqlite_exclusion.h"

namespace flockfork::guest {
namespace {

// GNU OpenMP has no fork handler, so a parallel region in a child would wait forever for the
// calling thread's idle workers. The parent starts new ones at its next region.
void StopOpenMpWorkers() {
  constexpr int kSoftPause = 1;  // omp_pause_soft.
  VisitModulePaths([](const char* path) {
    // Python packages bring copies such as libgomp-a34b3233.so.
    if (std::strstr(path, "/libgomp") == nullptr) return;
    void* const runtime = dlopen(path, RTLD_LAZY | RTLD_NOLOAD);
    if (runtime == nullptr) return;
    if (void* const function = dlsym(runtime, "omp_pause_resource_all"); function != nullptr) {
      reinterpret_cast<int (*)(int)>(function)(kSoftPause);
    }
    dlclose(runtime);
  });
}

bool IsUnreapedChild(pid_t pid) {
  siginfo_t exit_info{};
  return waitid(P_PID, pid, &exit_info, WEXITED | WNOHANG | WNOWAIT) == 0;
}

// A reply is longer than the token, and a captured child does not exit before it has arrived.
bool HasDaemonReplied(int connection_fd) {
  char bytes[2];
  return recv(connection_fd, bytes, sizeof bytes, MSG_PEEK | MSG_DONTWAIT) == sizeof bytes;
}

}  // namespace

pid_t StartCaptureChild(pid_t (*fork_function)(), int connection_fd) {
  StopOpenMpWorkers();
  const pid_t parent_pid = getpid();
  const ScopedSqliteExclusion sqlite_exclusion;
  errno = 0;
  const pid_t child_pid = fork_function != nullptr ? fork_function() : fork();
  if (getpid() == parent_pid) {
    const int fork_error = errno != 0 ? -errno : -ECHILD;
    // The result of a ctypes callback that has raised an exception is undefined.
    if (child_pid > 0 && (IsUnreapedChild(child_pid) || HasDaemonReplied(connection_fd))) {
      return child_pid;
    }
    return SetLastError(fork_error, "ff_fork: fork(2) failed: %s", DescribeError(fork_error));
  }
  // The parent writes this text.
  __fpurge(stdout);
  __fpurge(stderr);
  char token = 0;
  int error = ReceiveAll(connection_fd, &token, sizeof token);
  if (error == 0) error = SendAll(connection_fd, &token, sizeof token);
  if (error != 0) _exit(-error);
  return 0;
}

bool WaitForChildExit(pid_t child_pid, Deadline deadline) {
  const UniqueFd pidfd(static_cast<int>(syscall(SYS_pidfd_open, child_pid, 0)));
  if (!IsUnreapedChild(child_pid)) return true;
  pollfd poll_entry{.fd = pidfd.Get(), .events = POLLIN};
  while (pidfd.IsValid() && poll(&poll_entry, 1, deadline.GetRemainingMilliseconds()) <= 0) {
    if (deadline.HasExpired()) return false;
  }
  return true;
}

int WaitForCaptureChild(pid_t child_pid, Deadline deadline) {
  const UniqueFd pidfd(static_cast<int>(syscall(SYS_pidfd_open, child_pid, 0)));
  // If the program has reaped the child, the daemon's reply alone gives the outcome.
  if (!IsUnreapedChild(child_pid)) return 0;
  const bool has_timed_out = !WaitForChildExit(child_pid, deadline);
  if (has_timed_out) syscall(SYS_pidfd_send_signal, pidfd.Get(), SIGKILL, nullptr, 0);
  siginfo_t exit_info{};
  if (TEMP_FAILURE_RETRY(waitid(P_PID, child_pid, &exit_info, WEXITED)) != 0) return 0;
  if (exit_info.si_code == CLD_EXITED) return -exit_info.si_status;
  return has_timed_out ? -ETIMEDOUT : -ECHILD;
}

}  // namespace flockfork::guest
