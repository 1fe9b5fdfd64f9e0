// References to the page frames of a snapshot process. The kernel neither moves nor reuses a frame,
// nor splits its huge page, while a pipe refers to it. See journal/held-frames.md.
#pragma once

#include <span>
#include <vector>

#include "base/page.h"
#include "base/status.h"
#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork {

struct PageHold {
  // The capacity of a pipe under the default of fs.pipe-max-size.
  static constexpr uint64_t kMaxBytes = uint64_t{1} << 20;
  static constexpr size_t kMaxCount = 8;       // In one request.
  static constexpr Duration kTimeout = 500ms;  // The snapshot can be stopped or frozen.

  AddressRange range;
  // Holds only the first page of each 2 MiB block, of which there are at most kMaxHeldBlockCount.
  bool has_huge_pages = false;
};

// Returns whether vmsplice(2) takes references. Its interface would also allow a copy.
bool CanPipesHoldPages();

// Makes the agent on `socket_fd` hold resident pages, until the returned pipes are closed.
absl::StatusOr<std::vector<UniqueFd>> RequestPageHolds(int socket_fd,
                                                       std::span<const PageHold> holds);

}  // namespace flockfork
