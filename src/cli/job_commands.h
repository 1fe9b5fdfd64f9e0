// The commands for a job's ID. Each also takes a unique prefix of one.
#pragma once

#include "client/admin_client.h"
#include "client/job_client.h"

namespace flockfork {

absl::StatusOr<proto::JobRecord> ReadJobRecord(const std::string& job_id);
absl::StatusOr<proto::JobRecord> WaitForJob(const std::string& job_id, TimePoint deadline);

absl::Status InspectJob(const AdminClient& client, const std::string& job_id, bool is_json);
// Returns the HTML for a job that has no fork, or no longer has one.
std::string RenderJobReport(const proto::JobRecord& job);
absl::Status KillJob(const std::string& job_id);
// Also kills the job whose last fork this is, which fences its output.
absl::Status KillForkAndJob(const AdminClient& client, const std::string& fork_id);
// Ends the job only if its fork has not ended by itself.
absl::Status RemoveForkAndKillJob(const AdminClient& client, const std::string& fork_id);
// Also removes the job's last fork.
absl::Status RemoveJob(const AdminClient& client, const std::string& job_id);

}  // namespace flockfork
