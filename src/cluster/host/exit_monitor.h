#pragma once

#include <sys/types.h>

#include <optional>

#include "base/unique_fd.h"

namespace flockfork {

// Learns the exit status of one process from the kernel's process events connector. Does nothing
// from Linux 6.15 on, where a pidfd keeps the status, or in a container. Not thread-safe.
class ExitMonitor {
 public:
  explicit ExitMonitor(pid_t pid);
  ExitMonitor(const ExitMonitor&) = delete;
  ~ExitMonitor();

  // Call it once, after the exit. Returns the wait(2) status if it is known.
  std::optional<int> ReadExitStatus() const;

 private:
  UniqueFd socket_;
};

}  // namespace flockfork
