// The work of `flockfork logs`.
#pragma once

#include <optional>
#include <string>

#include "client/admin_client.h"
#include "client/job_client.h"

namespace flockfork {

// Writes the logs of every attempt of `clone_id`, or of all clones, to standard output. A missing
// log is a warning, and also an error if it is that of a clone's last attempt.
absl::Status PrintLogs(const AdminClient& client, const std::string& fork_id,
                       std::optional<uint32_t> clone_id);

// Writes the tar archive of the private files of the clone's last attempt to standard output.
absl::Status PrintWrittenFiles(const AdminClient& client, const std::string& fork_id,
                               uint32_t clone_id, std::optional<uint32_t> attempt);

// Writes the logs of the job's last fork, and then the job's own last lines.
absl::Status PrintJobLogs(const AdminClient& client, const proto::JobRecord& job);

// Like PrintLogs, and continues with new bytes until the fork has ended.
absl::Status FollowLogs(const AdminClient& client, const std::string& fork_id,
                        std::optional<uint32_t> clone_id);

// Follows the logs of each fork of the job until the job has ended. Without `clone_id`, the job's
// own last lines come last.
absl::Status FollowJobLogs(const AdminClient& client, const std::string& job_id,
                           std::optional<uint32_t> clone_id);

}  // namespace flockfork
