// Keeps a job's progress up to date with the records of its fork, until another fork replaces it.
#pragma once

#include "client/admin_client.h"
#include "jobs/job_io.h"
#include "map/job/job_state.h"

namespace flockfork {

// Returns once the clones are final, or after it has reported that the fork is killed or removed.
void WatchForkRecord(const AdminClient& client, const std::string& fork_id, JobState& state,
                     const std::function<void(const absl::StatusOr<ForkStatus>&)>& report_status);

// Returns once the fork has left the pool's queue.
void WatchWaitReason(const AdminClient& client, const std::string& fork_id, JobState& state);

}  // namespace flockfork
