#pragma once

#include "cluster/cluster_context.h"
#include "store/fork_state.h"

namespace flockfork {

// Returns whether a complete standby on another host answers a call, or renews its lease behind a
// partition. Call it after a source timeout. Blocks for at most 2 s. The parent's host, which also
// answers after its snapshot has exited, counts only if `includes_parent`.
bool HasResponsiveStandby(const ClusterContext& context, const ForkState& state,
                          bool includes_parent);

}  // namespace flockfork
