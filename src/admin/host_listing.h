#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "proto/admin.pb.h"
#include "store/etcd_client.h"

namespace flockfork {

// Returns every known host with the work that the ledger assigns to its current run.
absl::StatusOr<std::vector<proto::HostStatus>> DescribeHosts(EtcdClient& etcd);

}  // namespace flockfork
