#pragma once

#include "cluster/cluster_context.h"

namespace flockfork {

// Returns whether a complete standby on another host answers a call. Blocks for at most 2 s. The
// parent's host does not count, because it also answers after its snapshot has exited.
bool HasResponsiveStandby(const ClusterContext& context, const proto::ForkRecord& record);

}  // namespace flockfork
