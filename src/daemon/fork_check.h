#pragma once

#include "cluster/guest_process.h"
#include "cluster/host/fork_table.h"
#include "config/daemon_config.h"
#include "daemon/guest_connection.h"

namespace flockfork {

// Serves guest_protocol::Operation::kCheckFork. Sends the replies, except for the error that it
// returns.
absl::Status ServeForkCheck(const DaemonConfig& config, ForkTable& table, const GuestProcess& guest,
                            GuestConnection& connection);

}  // namespace flockfork
