#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include "base/time.h"

namespace flockfork {

// The process at the other end of a Unix socket, as the kernel reports it.
struct PeerIdentity {
  pid_t pid = 0;  // In the daemon's PID namespace.
  uid_t uid = 0;
  gid_t gid = 0;
  TimePoint accept_time;  // Of the call of GetPeerIdentity.

  bool MayAccess(uid_t owner_uid) const { return uid == 0 || uid == owner_uid; }
};

absl::StatusOr<PeerIdentity> GetPeerIdentity(int socket_fd);

}  // namespace flockfork
