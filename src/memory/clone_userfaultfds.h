// The kernel objects that the restore creates for a clone and hands to the pager.
#pragma once

#include <absl/status/status.h>
#include <linux/userfaultfd.h>
#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "base/page.h"
#include "base/unique_fd.h"

namespace flockfork {

// paging/fault/userfaultfd_references.h explains the barrier and the ring. Both userfaultfds are
// non-blocking.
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
  UniqueFd reference_ring;
  // The ImageMapping::complete_ranges that were populated before the registration.
  std::vector<AddressRange> populated_ranges;
};

// The empty memfd behind the two pages of the fork barrier. A nested fork omits them by this name.
inline constexpr char kForkBarrierFileName[] = "flockfork-fork-barrier";

// The threads that answer faults. One can trace a clone's thread for a moment after an mremap(2),
// and a nested fork tells it from a debugger by this name.
inline constexpr char kFaultThreadName[] = "ff-faults";

// Fails if this process cannot create an io_uring. The message names the fix.
absl::Status CheckIoUringSupport();

}  // namespace flockfork
