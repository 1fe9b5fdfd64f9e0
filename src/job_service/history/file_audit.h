#pragma once

#include "maintenance/host_context.h"

namespace flockfork {

// Applies maintenance/replica_rules.h to this host's replicas of ReplicatedFiles. Credentials are
// the exception: they are deleted as soon as etcd lacks their file, and are never quarantined.
absl::Status AuditReplicatedFiles(const HostContext& context);

}  // namespace flockfork
