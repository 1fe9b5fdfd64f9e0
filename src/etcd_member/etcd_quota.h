#pragma once

#include "config/daemon_config.h"

namespace flockfork {

// Returns the quota of the first member that answers, or else etcd's default. Only etcd's metrics
// have it. The process must ignore SIGPIPE.
int64_t ReadEtcdQuota(const DaemonConfig::Tls& tls, const std::vector<std::string>& endpoints);

}  // namespace flockfork
