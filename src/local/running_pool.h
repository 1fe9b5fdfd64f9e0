#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "local/network_namespace.h"
#include "local/pool_layout.h"
#include "local/supervisor.h"

namespace flockfork {

// A client of the supervisor of one pool. Thread-safe. Methods return Unavailable if the supervisor
// has ended, and PermissionDenied unless the caller is root.
class RunningPool {
 public:
  explicit RunningPool(PoolLayout layout) : layout_(std::move(layout)) {}

  const PoolLayout& GetLayout() const { return layout_; }

  absl::StatusOr<NetworkNamespace> OpenNamespace(const Node& node) const;
  absl::StatusOr<NetworkNamespace> OpenSwitchNamespace() const;

  // Returns the PID of the node's flockforkd or etcd, or 0 if it does not run.
  absl::StatusOr<pid_t> GetDaemonPid(const Node& node) const;
  // Starts the node's daemon unless it runs, and returns its PID.
  absl::StatusOr<pid_t> StartDaemon(const Node& node,
                                    const std::filesystem::path& notify_socket_path) const;

  // Frees the images that the host keeps in memory between its daemons.
  absl::Status DropImages(const Node& node) const;

  // Returns a path to the data directory as the node's daemon sees it, with any tmpfs mounted.
  absl::StatusOr<std::filesystem::path> ResolveDataDirectory(const Node& node) const;

  // Ends every process of the pool, the supervisor included.
  absl::Status ShutDown() const;

 private:
  absl::StatusOr<supervisor_protocol::Reply> SendRequest(
      const supervisor_protocol::Request& request, UniqueFd* attached_fd = nullptr) const;
  absl::StatusOr<NetworkNamespace> OpenNamespace(int node_index) const;

  PoolLayout layout_;
};

// Waits until process `pid` has exited. It need not be a child, and it may be gone already.
absl::Status WaitForProcessExit(pid_t pid);

}  // namespace flockfork
