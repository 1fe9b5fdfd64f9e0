#pragma once

#include <sys/types.h>

#include <memory>

#include "base/status.h"
#include "base/unique_fd.h"
#include "files/view/private_layers.h"

namespace flockfork {

// Counts the system calls of a process tree that return ENOSPC or EDQUOT, with the tracepoint
// raw_syscalls:sys_exit. Unlike samples of the free space, it shows a user's quota and a disk that
// is full for an instant. It cannot tell which file system has failed a call. Thread-safe.
class FailedWriteCounter {
 public:
  // Counts nothing.
  FailedWriteCounter() = default;

  // Counts the calls of `pid` and of its future descendants. The result counts nothing if the
  // kernel does not provide the tracepoint.
  static absl::StatusOr<FailedWriteCounter> Attach(pid_t pid);

  // Fails if a counted call can have been a write to `layers`.
  absl::Status CheckWrites(const PrivateLayers& layers) const;

 private:
  std::shared_ptr<const UniqueFd> idle_event_;
  UniqueFd descriptor_event_;  // Calls on a descriptor.
  UniqueFd path_event_;        // Calls on a path.
};

}  // namespace flockfork
