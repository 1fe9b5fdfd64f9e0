#pragma once

#include "cluster/cluster_context.h"

namespace flockfork {

// Returns whether a complete standby on another host answers a call. Blocks for at most 2 s. The
// parent's host, which also answers after its snapshot has exited, counts only if
// `includes_parent`.
bool HasResponsiveStandby(const ClusterContext& context, const proto::ForkRecord& record,
                          bool includes_parent);

}  // namespace flockfork
