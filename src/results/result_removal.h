// Deletion of a fork's data. The ledger changes first, so it never lists a deleted file.
#pragma once

#include <string>

#include "results/replica_client.h"
#include "store/fork_state.h"

namespace flockfork {

// Deletes the records, the results and the logs.
absl::Status RemoveFork(EtcdClient& etcd, const ReplicaClient& client, const ForkState& state,
                        TimePoint deadline);

}  // namespace flockfork
