#pragma once

#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "local/running_pool.h"

namespace flockfork {

// Starts the daemons of `nodes`, none of which may be running, and waits until each has reported
// that it is ready: an etcd member has joined a quorum, or a host has registered. Returns
// DeadlineExceeded after `timeout`, with the daemons left running, and Aborted if one exits. Either
// error quotes the end of that daemon's log.
absl::Status StartDaemons(const RunningPool& pool, const std::vector<Node>& nodes,
                          Duration timeout);

}  // namespace flockfork
