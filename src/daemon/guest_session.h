#pragma once

#include "base/peer_identity.h"
#include "cluster/host/fork_table.h"
#include "cluster/job_files/job_file_service.h"
#include "daemon/guest_connection.h"
#include "daemon/worker_mount.h"
#include "tasks/task_service.h"

namespace flockfork {

// Serves the one API call on `connection`, on the calling thread.
void ServeGuestCall(const ClusterContext& context, ForkTable& table, TaskService& tasks,
                    JobFileService& job_files, const WorkerMount& worker_mount,
                    const PeerIdentity& peer, GuestConnection& connection);

}  // namespace flockfork
