#include "cli/pool_locator.h"

#include <sys/socket.h>

#include <future>

#include "config/daemon_config.h"
#include "local/host_directories.h"
#include "local/running_pool.h"
#include "protocol/guest_protocol.h"
#include "storage/http/http_client.h"

namespace flockfork {
namespace {

HostLocation LocateNode(const Node& node) {
  return {node.name, node.directory / kGuestSocketName, node.directory / kAdminSocketName};
}

HostLocation LocateMachineDaemon() {
  const char* variable = std::getenv(guest_protocol::kSocketPathVariable);
  const std::filesystem::path guest_socket_path =
      variable != nullptr && *variable != '\0' ? variable : guest_protocol::kDefaultSocketPath;
  return {"", guest_socket_path, guest_socket_path.parent_path() / kAdminSocketName};
}

// Moves the calling thread.
absl::Status EnterHostNetwork(const HostLocation& host) {
  if (host.host_name.empty() || geteuid() != 0) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const PoolLayout layout, PoolLayout::Load(GetPoolDirectory()));
  FF_ASSIGN_OR_RETURN(const Node node, layout.FindNode(host.host_name));
  const absl::StatusOr<NetworkNamespace> node_namespace = RunningPool(layout).OpenNamespace(node);
  absl::Status status = node_namespace.ok() ? node_namespace->Enter() : node_namespace.status();
  // Root of a user namespace or without CAP_SYS_ADMIN is as unprivileged as any other user.
  return absl::IsPermissionDenied(status) ? absl::OkStatus() : status;
}

}  // namespace

absl::StatusOr<HostLocation> LocateHost(const std::string& host_name) {
  const std::filesystem::path pool_directory = GetPoolDirectory();
  if (pool_directory.empty()) {
    if (host_name.empty()) return LocateMachineDaemon();
    return absl::InvalidArgumentError(absl::StrFormat(
        "--host %s needs a local pool, but %s is not set; on separate machines, run the command on "
        "that host without --host",
        host_name, kPoolVariable));
  }
  FF_ASSIGN_OR_RETURN(const PoolLayout layout, PoolLayout::Load(pool_directory));
  FF_ASSIGN_OR_RETURN(const Node node, layout.FindNode(host_name.empty() ? "host0" : host_name));
  if (node.is_store) {
    return absl::InvalidArgumentError(node.name + " is an etcd member and runs no flockforkd");
  }
  return LocateNode(node);
}

absl::StatusOr<std::vector<HostLocation>> LocateLiveHosts() {
  const std::filesystem::path pool_directory = GetPoolDirectory();
  if (pool_directory.empty()) return std::vector{LocateMachineDaemon()};
  FF_ASSIGN_OR_RETURN(const PoolLayout layout, PoolLayout::Load(pool_directory));
  std::vector<HostLocation> hosts;
  std::vector<HostLocation> impaired_hosts;
  for (const Node& node : layout.GetHosts()) {
    FF_ASSIGN_OR_RETURN(const NodeState state, ReadNodeState(node));
    (state.is_paused || state.IsIsolated() ? impaired_hosts : hosts).push_back(LocateNode(node));
  }
  hosts.insert(hosts.end(), impaired_hosts.begin(), impaired_hosts.end());
  return hosts;
}

absl::Status EnterHostFiles(const HostLocation& host) {
  if (host.host_name.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const PoolLayout layout, PoolLayout::Load(GetPoolDirectory()));
  FF_ASSIGN_OR_RETURN(const Node node, layout.FindNode(host.host_name));
  return EnterHostDirectories(layout, node);
}

absl::Status EnterHost(const HostLocation& host) {
  FF_RETURN_IF_ERROR(EnterHostFiles(host));
  return EnterHostNetwork(host);
}

void UseHostNetworkForUrls(const HostLocation& host) {
  if (host.host_name.empty()) return;
  SetPoolNetwork("10.70.", [host] {
    const auto create_socket = [&host] {
      return EnterHostNetwork(host).ok() ? socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0) : -1;
    };
    return std::async(std::launch::async, create_socket).get();
  });
}

}  // namespace flockfork
