#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "base/page.h"
#include "base/unique_fd.h"
#include "memory/clone_userfaultfds.h"
#include "paging/fault/shrinking_moves.h"

namespace flockfork {

// Access from outside to a clone's processes. Thread-safe.
class CloneHandle {
 public:
  // The clone's first process, or all other processes of its PID namespace.
  enum class Processes { kClone, kDescendants };

  // The registered mappings that fork(2) does not copy. userfaultfd reports neither advice.
  struct ForkAdvice {
    std::vector<AddressRange> wiped_ranges;    // MADV_WIPEONFORK
    std::vector<AddressRange> omitted_ranges;  // MADV_DONTFORK
  };

  // Call it before guest code has run. Duplicates `kill_pidfd`; see Generation::AttachClone.
  static absl::StatusOr<CloneHandle> Open(pid_t pid, int kill_pidfd);

  // Kills the clone's PID namespace.
  void Kill() const;

  // Applies MADV_COLLAPSE to the 2 MiB at `address`. Returns 0 or an errno value.
  int CollapseBlock(uint64_t address) const;

  // Returns false unless the 2 MiB at `address` can be one huge page of the image file.
  bool MayMapImageBlock(uint64_t address) const;

  absl::StatusOr<ForkAdvice> ReadForkAdvice(Processes processes) const;
  // Returns false if that is unknown.
  bool AreSingleThreaded(Processes processes) const;

  // Returns the threads that wait in mremap(2) for their event to be read, with their IDs in the
  // daemon's PID namespace. Descendants whose parent has exited are missing.
  std::vector<pid_t> ListThreadsInMremap(Processes processes) const;
  ShrinkingMoves ListShrinkingMoves(Processes processes) const;

 private:
  CloneHandle() = default;

  // Returns their directories, relative to /proc/self.
  absl::StatusOr<std::vector<std::string>> ListProcessPaths(Processes processes) const;

  UniqueFd pidfd_;
  UniqueFd kill_pidfd_;
  UniqueFd task_directory_;
  UniqueFd proc_directory_;  // The /proc of the clone's PID namespace.
  pid_t pid_ = 0;
  int inner_pid_ = 0;
};

}  // namespace flockfork
