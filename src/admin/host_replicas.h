// The replicas of every kind that etcd lists on one host, for `drain` and `forget`.
#pragma once

#include <stop_token>
#include <string>

#include "maintenance/host_context.h"

namespace flockfork {

absl::StatusOr<size_t> CountHostReplicas(EtcdClient& etcd, const std::string& host_name);

// Returns FailedPrecondition, and names a file and the command that gives it up, if there is any.
absl::Status CheckHostHasNoReplica(const HostContext& context, const std::string& host_name);

// Applies CheckFileIsMovable to the first file of each kind. If there is none, returns the result
// of Control.CheckUnlistedResults.
absl::Status CheckEvacuation(const HostContext& context, const std::string& host_name,
                             const std::stop_token& stop_token);

}  // namespace flockfork
