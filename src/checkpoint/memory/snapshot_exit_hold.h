#pragma once

#include <memory>
#include <thread>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Keeps the memory of a snapshot process after the end of its container has killed it. The process
// is traced, and stays in its exit stop, which precedes the release of its memory. The container's
// init process cannot finish its exit until then. Thread-safe.
class SnapshotExitHold {
 public:
  // `pidfd` and `memory_fd`, the file /proc/`pid`/mem, must outlive the result.
  static absl::StatusOr<std::unique_ptr<SnapshotExitHold>> Create(pid_t pid, int pidfd,
                                                                  int memory_fd);

  // Fails if the kernel has begun to discard the memory of the killed process, as the OOM killer
  // does. Bytes that were read before a successful call are valid.
  absl::Status CheckMemoryIsIntact() const;

  // Never blocks.
  void ReleaseProcess() { thread_.request_stop(); }

 private:
  SnapshotExitHold(int pidfd, int memory_fd) : pidfd_(pidfd), memory_fd_(memory_fd) {}

  int ReadStopStatus() const;

  const int pidfd_;
  const int memory_fd_;
  UniqueFd clear_refs_;
  uint64_t stack_address_ = 0;
  std::jthread thread_;  // Last, because it uses the members above.
};

// True if `parent_pid` is in a PID namespace below the daemon's. False for its init process, whose
// exit the hold would hide from the daemon.
bool NeedsSnapshotExitHold(pid_t parent_pid);

}  // namespace flockfork
