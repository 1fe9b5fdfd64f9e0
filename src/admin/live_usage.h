#pragma once

#include "rpc/channel_pool.h"
#include "store/fork_state.h"

namespace flockfork {

// Fills in `paging` and `usage` of up to `max_clone_count` running clones of `fork` from their
// hosts. Leaves out a host that does not answer within 1 s.
void AddLiveUsage(ChannelPool& channels, uint32_t max_clone_count, ForkState& fork);

// Returns whether a host reports that a nested fork needs one of the clones of `fork` whose end is
// not recorded. The host of a killed clone records that end only after it has fetched the image.
bool HasHostWithNestedFork(ChannelPool& channels, const ForkState& fork);

}  // namespace flockfork
