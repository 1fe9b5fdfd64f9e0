#pragma once

#include <functional>
#include <vector>

#include "base/page.h"
#include "base/peer_identity.h"
#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork {

// What the pager knows about a guest that is a clone or a descendant of one.
struct CloneMemoryState {
  std::vector<AddressRange> unfetched_ranges;  // These look untouched to the kernel.
  std::vector<UniqueFd> userfaultfds;          // Of the clone and of all its descendants.
};

struct CaptureRequest {
  int connection_fd = -1;  // A blocking socket whose peer runs RunCheckpointAgent. Not owned.
  PeerIdentity guest;
  std::vector<AddressRange> scratch_ranges;  // As the guest sent them: unsorted and unaligned.
  std::vector<AddressRange> prefetch_ranges;
  TimePoint deadline;
  // Set if the guest is a clone or a descendant of one. Called on another thread during the pause.
  // A copy can outlive the capture.
  std::function<CloneMemoryState()> get_clone_memory;
  // Reads mapped files on network file systems on demand, instead of copying them during the pause.
  // Off because their timestamps can miss a write. Turn it on where nothing rewrites such files in
  // place. See journal/file-changes.md.
  bool trusts_file_timestamps = false;
};

// A step of a capture that has begun may outlast the deadline by this much. Abandoning it is safe,
// but can make a blocking call of the guest fail with EINTR.
inline constexpr Duration kCaptureStepGrace = 1s;

}  // namespace flockfork
