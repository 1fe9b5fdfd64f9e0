// The kernel objects that the restore creates for a clone and hands to the pager.
#pragma once

#include <absl/status/status.h>
#include <linux/userfaultfd.h>

#include <cstdint>

#include "base/unique_fd.h"

namespace flockfork {

// paging/userfaultfd_pins.h explains the last two. Both userfaultfds are non-blocking.
struct CloneUserfaultfds {
  static constexpr uint64_t kMemoryFeatures = UFFD_FEATURE_EVENT_FORK | UFFD_FEATURE_EVENT_REMAP |
                                              UFFD_FEATURE_EVENT_REMOVE | UFFD_FEATURE_EVENT_UNMAP;

  // Reports missing pages of the inherited memory, and the events of kMemoryFeatures.
  UniqueFd memory;
  // Reports only the FORK event, and after `memory` does: the kernel raises the events in address
  // order, and its one inaccessible page lies directly above one that is registered with `memory`.
  UniqueFd fork_barrier;
  // An io_uring that never gets a request. The clone has an inaccessible mapping of it, but no
  // descriptor.
  UniqueFd pin_ring;
};

// The empty memfd behind the two pages of the fork barrier. A nested fork omits them by this name.
inline constexpr char kForkBarrierFileName[] = "flockfork-fork-barrier";

// Fails if this process cannot create an io_uring. The message names the fix.
absl::Status CheckPinRingSupport();

}  // namespace flockfork
