// A caller in a container reaches only the forks that this container has made or submitted.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>

namespace flockfork {

class ForkTable;
class GuestProcess;
struct PeerIdentity;

// Returns an empty string unless `process` has another user namespace, PID namespace or root
// directory than its host. The ID then names the oldest ancestor with that property, by boot, PID
// and start time; the kernel reuses the numbers of namespaces. A clone has its parent's ID.
absl::StatusOr<std::string> ReadContainerId(const ForkTable& table, const GuestProcess& process);
// The same for the peer of a Unix socket. One outside the daemon's PID namespace is in no
// container.
absl::StatusOr<std::string> ReadPeerContainerId(const ForkTable& table, int socket_fd,
                                                const PeerIdentity& peer);

// The ID of a standalone task queue is not 0, and has a hash of its owner's container ID. That
// gives the owner access to the fork that a resident parent makes for the queue.
uint64_t GenerateTaskQueueId(const std::string& container_id);
bool IsTaskQueueOfContainer(uint64_t queue_id, const std::string& container_id);

// `fork` is a ForkRecord or a ForkSummary.
template <typename Fork>
bool IsVisibleInContainer(const Fork& fork, const std::string& container_id) {
  return container_id.empty() || fork.container_id() == container_id ||
         IsTaskQueueOfContainer(fork.task_queue_id(), container_id);
}

}  // namespace flockfork
