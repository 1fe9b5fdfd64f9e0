#pragma once

#include "cluster/host/clone_attempt.h"
#include "daemon/guest_call.h"
#include "job_service/host/job_host.h"

namespace flockfork {

// Operation::kStartFilter, from the clone of `attempt`. Keeps its thread as those of
// process_session.h do.
absl::Status ServeStartFilter(const GuestCall& call, const ClusterContext& context,
                              const JobHost& jobs, CloneAttempt& attempt);

}  // namespace flockfork
