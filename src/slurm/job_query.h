// Asks slurmctld through `squeue`, because libslurm's ABI changes with each release of Slurm.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <string>

namespace flockfork {

// Returns the ID of a running job of `uid` that has the node `host_name`. Fails with
// PermissionDenied if there is none, and with FailedPrecondition if Slurm does not answer. While
// `likely_job_id`, which may be empty, is such a job, slurmctld sends only that job's record.
absl::StatusOr<std::string> FindRunningSlurmJob(const std::string& host_name, uid_t uid,
                                                const std::string& likely_job_id);

// Succeeds if Slurm answers and has the node `host_name`.
absl::Status CheckIsSlurmNode(const std::string& host_name);

}  // namespace flockfork
