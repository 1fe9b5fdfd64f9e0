#pragma once

#include <string>

#include "admin/admin_client.h"
#include "map/job_state.h"
#include "map/output_merger.h"

namespace flockfork {

// Passes the results to `merger` in the order of their slices, each as soon as `state` shows that
// it and all earlier ones are committed. Its memory does not depend on their size.
absl::Status MergeResults(const AdminClient& client, const std::string& fork_id, JobState& state,
                          OutputMerger& merger);

}  // namespace flockfork
