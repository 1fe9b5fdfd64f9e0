#pragma once

#include <fcntl.h>
#include <unistd.h>

namespace flockfork {

// Occupies each closed one of the descriptors 0 to 2, so that no file becomes a standard stream by
// accident. Transfers on it still fail with EBADF, and it is closed again by execve(2).
inline void ReserveStandardDescriptors() {
  for (int fd = STDIN_FILENO; fd <= STDERR_FILENO; ++fd) {
    if (fcntl(fd, F_GETFD) >= 0) continue;
    const int null_fd = open("/dev/null", (fd == STDIN_FILENO ? O_WRONLY : O_RDONLY) | O_CLOEXEC);
    if (null_fd > STDERR_FILENO) close(null_fd);  // Another thread has taken `fd`.
  }
}

}  // namespace flockfork
