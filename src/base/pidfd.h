// Process descriptors. glibc 2.36 declares its wrappers without C linkage.
#pragma once

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

inline absl::StatusOr<UniqueFd> OpenPidfd(pid_t pid) {
  UniqueFd pidfd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!pidfd.IsValid()) return MakeErrnoError("pidfd_open(pid=%d)", pid);
  return pidfd;
}

// Sends SIGKILL. Has no effect if the process has exited.
inline void KillProcess(int pidfd) { syscall(SYS_pidfd_send_signal, pidfd, SIGKILL, nullptr, 0); }

// Returns a descriptor for the open file description behind the descriptor `remote_fd` of a
// process.
inline absl::StatusOr<UniqueFd> DuplicateRemoteFd(int pidfd, int remote_fd) {
  UniqueFd fd(static_cast<int>(syscall(SYS_pidfd_getfd, pidfd, remote_fd, 0)));
  if (!fd.IsValid()) return MakeErrnoError("pidfd_getfd(fd=%d) failed", remote_fd);
  return fd;
}

inline bool HasProcessExited(int pidfd) {
  pollfd process_exit{.fd = pidfd, .events = POLLIN};
  return poll(&process_exit, 1, 0) == 1;
}

}  // namespace flockfork
