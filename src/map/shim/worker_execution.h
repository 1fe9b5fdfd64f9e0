#pragma once

#include "base/status.h"
#include "flockfork.h"

namespace flockfork {

// Replaces the calling clone of `cluster` with its host's flockfork-worker, which keeps the clone's
// process ID, user, limits and confinement. Returns only an error.
absl::Status ExecuteWorker(const ff_cluster& cluster);

}  // namespace flockfork
