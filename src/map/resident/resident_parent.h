#pragma once

#include <optional>
#include <string>
#include <vector>

#include "genomics/profiles/profile_evaluation.h"
#include "map/parent/program_process.h"
#include "map/resident/remote_parent.h"
#include "proto/job_request.pb.h"

namespace flockfork {

struct ResidentParentOptions {
  std::string name;
  std::string admin_socket_path;
  std::vector<std::string> command;  // With placeholders for the inputs.
  ProfileOptions profile_options;
  std::string clone_hosts;  // The default of a detached parent's jobs, as for `execute`.
  bool is_detached = false;
  bool replaces_parent = false;
  // The result of DescribeCommand. With it, the parent's description has the program's identity.
  std::optional<proto::ProgramIdentity> command_identity;
};

// Runs `flockfork serve` until a signal stops it, its program or its name is lost, or a detached
// parent is stored. The
// calling process must have one thread and should exit afterwards.
absl::Status ServeResidentParent(const ResidentParentOptions& options,
                                 const CommandExecutor& execute);

// Runs the program to its fork point, stores its image on two hosts, and ends the program. The
// image has no name if options.name is empty. The calling process must have one thread, and must
// have called StartCleanupProcess. `queue_timeout` is as for StoreOutageRetry.
absl::StatusOr<std::shared_ptr<RemoteParent>> StoreProgramImage(
    const ResidentParentOptions& options, const CommandExecutor& execute, Duration queue_timeout);

}  // namespace flockfork
