// etcd's database has no checksums, so only a comparison with the other members reveals damage.
// It reads the keys in pages, because etcd's own HashKV blocks the member's writes until it has
// read the whole database.
#pragma once

#include "etcd_member/etcd_cluster.h"

namespace flockfork {

// Returns once a majority of the members has repeatedly agreed on keys and values that differ from
// this member's. Where no majority agrees with this member, but a record's checksum proves it
// right, it writes that record again instead.
void WaitForCorruption(const EtcdCluster& cluster);

// Succeeds if a majority of the members has the same keys and values as `member`.
absl::Status CheckMajorityAgrees(const EtcdCluster& cluster, const EtcdMember& member);

}  // namespace flockfork
