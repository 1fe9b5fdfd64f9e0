#pragma once

#include "config/daemon_config.h"

namespace flockfork {

// Starts every service and runs until SIGTERM or SIGINT. Call it on the process's only thread.
//
// The daemon is crash-only: it ends the process without destroying its services, since the pool
// has to recover from a SIGKILL anyway. The init process of each clone then ends its namespace. The
// function returns only if the start fails before any service is reachable.
absl::Status RunDaemon(const DaemonConfig& config);

}  // namespace flockfork
