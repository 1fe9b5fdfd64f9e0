// Starts the etcd member of a host whose address is one of its own etcd_endpoints.
//
// A member that has lost its disk has forgotten its votes and the entries that it acknowledged, so
// it must not come back under its old member ID. An empty directory therefore never starts a new
// cluster by itself: only InitializeEtcdMember allows that, for one start. The same holds for data
// from a backup, which is recognized by its age or by the inode of its directory.
#pragma once

#include "base/status.h"
#include "config/daemon_config.h"

namespace flockfork {

// Makes the next ExecuteEtcdMember start as a founding member of a new cluster, or accept data that
// was copied into place. Returns FailedPrecondition if the member has other data.
absl::Status InitializeEtcdMember(const DaemonConfig& config);

// Replaces this process with etcd; returns only an error. A member without data first waits until
// a quorum of the others has removed its old ID and added a new one. A member whose data is a
// copy waits for that quorum too, and one whose data is old uses it if it exists.
absl::Status ExecuteEtcdMember(const DaemonConfig& config);

}  // namespace flockfork
