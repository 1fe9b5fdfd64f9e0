// The conditions of the pool for which a detached job waits without limit.
#pragma once

#include "maintenance/host_context.h"
#include "proto/job_records.pb.h"

namespace flockfork {

// Returns an error if all hosts of the job's image, or all hosts of its spec, are down.
absl::Status CheckJobReplicas(const HostContext& context, const proto::JobRecord& record);

// Returns the condition that explains the error of a controller that started at `start_time`.
absl::Status FindPoolFault(const HostContext& context, const proto::JobRecord& record,
                           TimePoint start_time);

}  // namespace flockfork
