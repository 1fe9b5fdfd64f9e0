// The one process of a local pool that belongs to no node. It holds the namespaces open, is the
// parent of every flockforkd and etcd, and serves the `local` commands on a socket that only root
// can use. It ends the pool on request, on SIGTERM, and when its socket is deleted.
#pragma once

#include <sys/types.h>
#include <sys/un.h>

#include <cstdint>

#include "base/status.h"
#include "local/network.h"
#include "local/pool_layout.h"

namespace flockfork {

// Starts the supervisor in the background; its socket accepts connections when this returns. If
// `disk_bytes` is not 0, each host's data directory is a tmpfs of that size, mounted in a mount
// namespace that only the supervisor and its children see. The caller must have only one thread.
absl::Status StartSupervisor(const PoolLayout& layout, const PoolNetwork& network,
                             uint64_t disk_bytes);

// One request and one reply per connection.
namespace supervisor_protocol {

inline constexpr int kSwitchIndex = -1;

enum class Operation : int32_t {
  kGetNamespace,  // The reply has the namespace of node_index, or of kSwitchIndex, attached.
  kGetDaemon,     // The reply has the PID of the node's daemon, or 0.
  kStartDaemon,   // Starts the node's daemon unless it runs, and replies with its PID or 0.
  kShutDown,      // Replies once every process has been killed and reaped.
  kDropImages,    // Releases the tmpfs that keeps a host's images between its daemons.
};

struct Request {
  Operation operation{};
  int32_t node_index = 0;
  char notify_socket_path[sizeof(sockaddr_un::sun_path)] = {};  // For kStartDaemon.
};

struct Reply {
  pid_t supervisor_pid = 0;
  pid_t daemon_pid = 0;
};

}  // namespace supervisor_protocol
}  // namespace flockfork
