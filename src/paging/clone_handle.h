#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "base/page.h"
#include "base/unique_fd.h"
#include "paging/keeper.h"

namespace flockfork {

// Access from outside to a clone's first process, registered with the keeper. Thread-safe.
class CloneHandle {
 public:
  // Duplicates `kill_pidfd`; see Generation::AttachClone.
  static absl::StatusOr<CloneHandle> Open(pid_t pid, int kill_pidfd);

  // Kills the clone's PID namespace.
  void Kill() const;
  bool HasNamespaceExited() const;

  // Returns false, without raising a fault, if a page is not resident.
  bool ReadMemory(uint64_t address, std::span<std::byte> destination) const;

  // Applies MADV_COLLAPSE to the 2 MiB at `address`. Returns 0 or an errno value.
  int CollapseBlock(uint64_t address) const;

  // Returns the mappings with MADV_WIPEONFORK or MADV_DONTFORK, which userfaultfd does not report.
  std::vector<AddressRange> ReadUninheritedRanges() const;
  // Returns the mappings with MADV_WIPEONFORK of all other processes in the clone's PID namespace.
  std::vector<AddressRange> ReadWipedRangesOfDescendants() const;

 private:
  CloneHandle() = default;

  pid_t pid_ = 0;
  std::string pid_namespace_;
  UniqueFd pidfd_;
  UniqueFd memory_fd_;
  UniqueFd kill_pidfd_;
  KeeperRegistration keeper_registration_;
};

}  // namespace flockfork
