#pragma once

#include <string>

#include "admin/admin_client.h"
#include "map/job_state.h"
#include "map/output/output_file.h"
#include "map/output/output_merger.h"

namespace flockfork {

// Passes the results to `merger`, which writes to `output`, in the order of their slices. Each is
// merged as soon as `state` shows that it and all earlier ones are committed.
absl::Status MergeResults(const AdminClient& client, const std::string& fork_id, JobState& state,
                          OutputMerger& merger, OutputFile& output);

}  // namespace flockfork
