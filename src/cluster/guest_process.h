// What the kernel reports about a local guest process.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/peer_identity.h"
#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork {

struct GuestSummary {
  std::string name;
  std::string command;        // The arguments, joined by spaces and truncated.
  uint64_t memory_bytes = 0;  // Resident and swapped.
  std::string index_id;       // See kIndexIdVariable.
};

absl::StatusOr<GuestSummary> ReadGuestSummary(pid_t pid);

// See GuestProcess::ReadStartId. Returns NotFound if no process has `pid`.
absl::StatusOr<std::string> ReadProcessStartId(pid_t pid);

// Returns an accept_time that the connections to `socket_path` have only if they are made after
// this call. See GuestProcess::MayActAs.
absl::StatusOr<TimePoint> FlushAcceptQueue(const std::string& socket_path, TimePoint deadline);

// The process that opened a guest connection. A connection can outlive its process, and the kernel
// then reuses `pid`. So whatever is looked up by `pid` belongs to this process only if
// CheckIsRunning succeeds afterwards. Immutable.
class GuestProcess : public PeerIdentity {
 public:
  // `peer` is the result of GetPeerIdentity(socket_fd).
  static absl::StatusOr<GuestProcess> OpenPeer(int socket_fd, const PeerIdentity& peer);
  // Returns whichever process has `identity.pid` now.
  static absl::StatusOr<GuestProcess> OpenByPid(const PeerIdentity& identity);

  // Returns the child of this process that echoes a byte on the connection `socket_fd`.
  absl::StatusOr<GuestProcess> IdentifyChild(int socket_fd, TimePoint deadline) const;

  int GetPidfd() const { return pidfd_->Get(); }
  absl::Status CheckIsRunning() const;
  // Returns false once either has exited.
  bool IsSameProcess(const GuestProcess& other) const;
  // IsSameProcess for the rights that `owner` has obtained through its connection. Before Linux
  // 6.5, the connection of an exited process resolves to a later process with its PID, but it is
  // accepted before all connections of that process.
  bool MayActAs(const GuestProcess& owner) const {
    return accept_time >= owner.accept_time && IsSameProcess(owner);
  }

  // Returns the result of ListPidNamespaces, or nothing if the process has exited.
  std::vector<ino_t> ListNamespaces() const;
  absl::StatusOr<GuestSummary> ReadSummary() const;
  // Returns the boot ID and the start time, which together with `pid` identify the process in
  // records that outlive the daemon.
  absl::StatusOr<std::string> ReadStartId() const;
  // Returns the wait(2) status of the exited process. Before Linux 6.15, it is unknown once the
  // process is reaped.
  std::optional<int> ReadExitStatus() const;

 private:
  GuestProcess(const PeerIdentity& peer, UniqueFd pidfd)
      : PeerIdentity(peer), pidfd_(std::make_shared<UniqueFd>(std::move(pidfd))) {}

  static absl::StatusOr<GuestProcess> Create(const PeerIdentity& peer, UniqueFd pidfd);

  std::shared_ptr<const UniqueFd> pidfd_;
  // Read at the start, so that a later lack of descriptors cannot hide the enclosing clone.
  std::vector<ino_t> pid_namespaces_;
};

}  // namespace flockfork
