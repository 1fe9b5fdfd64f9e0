// etcd's database has no checksums, so only a comparison with the other members reveals damage.
#pragma once

#include "etcd_member/etcd_cluster.h"

namespace flockfork {

// Returns once a majority of the members has repeatedly agreed on a hash of the keys and values
// that differs from this member's.
void WaitForCorruption(const EtcdCluster& cluster);

}  // namespace flockfork
