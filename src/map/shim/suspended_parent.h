#pragma once

#include "base/status.h"
#include "flockfork.h"
#include "protocol/map/shim_config.h"

namespace flockfork {

// Holds the calling thread at the fork point and executes the command's orders. Returns in each
// clone, and in the parent only if the command is lost.
absl::StatusOr<ff_cluster*> ForkOnRequest(const ShimConfig& config, const ProcessPolicy& policy);

}  // namespace flockfork
