// Parents outlive their daemon.
#pragma once

#include "cluster/host/fork_table.h"

namespace flockfork {

// Makes `parent` member 0 of the fork `record` again. Returns null if another process is.
std::shared_ptr<LocalMember> RecoverParent(ForkTable& table, const proto::ForkRecord& record,
                                           GuestProcess parent);

// Recovers the running parents of this host's earlier daemons, so that their exits are recorded
// even if they make no further call. Waits while etcd has no quorum.
void RecoverAllParents(const ClusterContext& context, ForkTable& table);

}  // namespace flockfork
