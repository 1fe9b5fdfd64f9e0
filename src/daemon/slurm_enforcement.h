#pragma once

#include "cluster/host/control_service.h"

namespace flockfork {

// Applies the setting slurm.require_allocation to the clones in `table` for as long as the result
// exists. The result admits every user if the setting is off.
ControlService::OwnerCheck StartSlurmEnforcement(const ClusterContext& context, ForkTable& table);

}  // namespace flockfork
