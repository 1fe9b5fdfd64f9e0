#pragma once

#include <string>

#include "admin/admin_client.h"
#include "map/job_state.h"

namespace flockfork {

// Records each commit in `state`, and returns once all clones have committed. Fails as soon as a
// clone has failed for good or the parent is lost.
absl::Status WatchClones(const AdminClient& client, const std::string& fork_id, JobState& state);

// The error for the loss of the process or host that runs the parent.
// Fails if `fork` was killed or has lost its parent, and with Aborted if a clone has failed.
absl::Status CheckMembers(const AdminClient& client, const proto::ForkDetails& fork);

absl::Status MakeParentLostError();

}  // namespace flockfork
