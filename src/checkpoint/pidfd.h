// Wrappers that the C library of Debian 12 does not declare for C++.
#pragma once

#include <sys/syscall.h>

#include <csignal>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

inline absl::StatusOr<UniqueFd> OpenPidfd(pid_t pid) {
  UniqueFd pidfd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!pidfd.IsValid()) return MakeErrnoError("pidfd_open(pid=%d) failed", pid);
  return pidfd;
}

// Returns a descriptor for the open file description behind the process's descriptor `remote_fd`.
inline absl::StatusOr<UniqueFd> DuplicateRemoteFd(int pidfd, int remote_fd) {
  UniqueFd fd(static_cast<int>(syscall(SYS_pidfd_getfd, pidfd, remote_fd, 0)));
  if (!fd.IsValid()) return MakeErrnoError("pidfd_getfd(fd=%d) failed", remote_fd);
  return fd;
}

inline void KillProcess(int pidfd) { syscall(SYS_pidfd_send_signal, pidfd, SIGKILL, nullptr, 0); }

}  // namespace flockfork
