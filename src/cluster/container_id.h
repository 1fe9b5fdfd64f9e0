// A caller in a container reaches only the forks and resident parents that it has started.
#pragma once

#include <absl/status/statusor.h>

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

// `record` is a ForkRecord, a ForkSummary or a ParentRecord.
template <typename Record>
bool IsVisibleInContainer(const Record& record, const std::string& container_id) {
  return container_id.empty() || record.container_id() == container_id;
}

}  // namespace flockfork
