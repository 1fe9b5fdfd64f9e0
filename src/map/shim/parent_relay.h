#pragma once

#include "flockfork.h"
#include "map/shim_config.h"

namespace flockfork {

// Takes over the parent after the fork. Serves the input, relays the clones' other requests to the
// command at config.socket_path, and exits with status 0 once the command has merged all slices. If
// the command ends earlier, kills the clones and exits with status 1.
[[noreturn]] void RunParentRelay(ff_cluster* cluster, const ShimConfig& config);

}  // namespace flockfork
