#include "cli/admin_connection.h"

#include "cli/pool_locator.h"

namespace flockfork {

absl::StatusOr<AdminClient> ConnectToPool() {
  FF_ASSIGN_OR_RETURN(const std::vector<HostLocation> hosts, LocateLiveHosts());
  std::vector<std::string> socket_paths;
  socket_paths.reserve(hosts.size());
  for (const HostLocation& host : hosts) socket_paths.push_back(host.admin_socket_path);
  return AdminClient(std::move(socket_paths));
}

}  // namespace flockfork
