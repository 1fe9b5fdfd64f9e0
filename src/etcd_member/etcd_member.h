// Starts the etcd member of a host whose address is one of its own etcd_endpoints.
//
// A member with an empty or old disk has forgotten its votes and the entries that it acknowledged,
// and an old disk can look exactly like a current one. So a member starts only on evidence from
// outside its data: a quorum of the others, a record in the runtime directory, the logs of all
// members, or the operator's command.
#pragma once

#include "base/status.h"
#include "config/daemon_config.h"

namespace flockfork {

// Once this has run on every member, they start a cluster with a new ID, from the newest data that
// any of them has. Returns FailedPrecondition while this member's etcd runs.
absl::Status InitializeEtcdMember(const DaemonConfig& config);

// Records the operator's statement that this member's data does not come from a backup.
absl::Status ConfirmEtcdMember(const DaemonConfig& config);

// Waits until the member may start, and replaces this process with etcd. Returns only an error.
absl::Status ExecuteEtcdMember(const DaemonConfig& config);

}  // namespace flockfork
