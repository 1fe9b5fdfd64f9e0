// Converts a member's data to a snapshot, and a snapshot to the data of a member of a new cluster.
#pragma once

#include "etcd_member/etcd_cluster.h"
#include "etcd_member/member_files.h"

namespace flockfork {

bool IsDatabaseIntact(const MemberFiles& files);

// Writes files.GetSnapshotPath() with the effect of every entry of the log, and returns the
// revision after the last entry. The snapshot's own is higher if leases have expired during the
// call. Leaves the member's data unchanged.
absl::StatusOr<int64_t> CreateSnapshot(const MemberFiles& files);

// Discards the member's data, and replaces it with the keys of `snapshot`.
absl::Status RestoreSnapshot(const MemberFiles& files, const EtcdCluster& cluster,
                             const std::string& cluster_token, const std::string& snapshot);

}  // namespace flockfork
