#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "proto/admin.pb.h"
#include "rpc/channel_pool.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

// Returns every known host with the work that the ledger assigns to its current run. A
// draining host also reports its reservations.
absl::StatusOr<std::vector<proto::HostStatus>> DescribeHosts(EtcdClient& etcd,
                                                             ChannelPool& channels);

}  // namespace flockfork
