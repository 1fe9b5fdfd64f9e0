#include "cli/admin_connection.h"

#include "cli/pool_locator.h"
#include "protocol/job_id.h"

namespace flockfork {

absl::StatusOr<AdminClient> ConnectToPool() {
  FF_ASSIGN_OR_RETURN(const std::vector<HostLocation> hosts, LocateLiveHosts());
  std::vector<std::string> socket_paths;
  socket_paths.reserve(hosts.size());
  for (const HostLocation& host : hosts) socket_paths.push_back(host.admin_socket_path);
  return AdminClient(std::move(socket_paths));
}

absl::Status CompleteForkId(const AdminClient& client, std::string& fork_id) {
  constexpr size_t kForkIdLength = 22;
  if (fork_id.empty() || fork_id.size() >= kForkIdLength || HasJobIdPrefix(fork_id))
    return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(std::vector<proto::ForkSummary> forks, client.ListForks());
  std::erase_if(forks, [&](const auto& fork) { return !fork.fork_id().starts_with(fork_id); });
  if (forks.size() > 1) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the IDs of %d forks start with %s, such as %s and %s; give more characters", forks.size(),
        fork_id, forks[0].fork_id(), forks[1].fork_id()));
  }
  if (!forks.empty()) fork_id = forks[0].fork_id();
  return absl::OkStatus();
}

}  // namespace flockfork
