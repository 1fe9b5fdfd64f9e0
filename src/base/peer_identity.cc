#include "base/peer_identity.h"

#include <sys/socket.h>

#include "base/status.h"

namespace flockfork {

absl::StatusOr<PeerIdentity> GetPeerIdentity(int socket_fd) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  if (getsockopt(socket_fd, SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) {
    return MakeErrnoError("getsockopt(fd=%d, SO_PEERCRED) failed", socket_fd);
  }
  return PeerIdentity{.pid = credentials.pid,
                      .uid = credentials.uid,
                      .gid = credentials.gid,
                      .accept_time = Clock::now()};
}

}  // namespace flockfork
