#pragma once

#include "rpc/channel_pool.h"
#include "store/fork_state.h"

namespace flockfork {

// Fills in `paging` and `usage` of up to `max_clone_count` running clones of `fork` from their
// hosts. Leaves out a host that does not answer within 1 s.
void AddLiveUsage(ChannelPool& channels, uint32_t max_clone_count, ForkState& fork);

}  // namespace flockfork
