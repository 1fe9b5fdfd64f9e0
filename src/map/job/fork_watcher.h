// Keeps a job's progress up to date with the records of its fork, until another fork replaces it.
#pragma once

#include "client/admin_client.h"
#include "map/job/job_state.h"

namespace flockfork {

// Returns once the clones are final, and with an error if the fork is killed.
absl::Status WatchFork(const AdminClient& client, const std::string& fork_id, JobState& state);

// Returns once the fork has left the pool's queue.
absl::Status WatchWaitReason(const AdminClient& client, const std::string& fork_id,
                             JobState& state);

}  // namespace flockfork
