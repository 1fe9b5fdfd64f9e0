#pragma once

#include <sys/socket.h>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

struct SocketPair {
  UniqueFd local;
  UniqueFd remote;
};

// Returns connected Unix sockets that close on exec. `type` is that of socketpair(2).
inline absl::StatusOr<SocketPair> CreateSocketPair(int type) {
  int fds[2];
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, fds) != 0) {
    return MakeErrnoError("socketpair(type=%#x) failed", type);
  }
  return SocketPair{UniqueFd(fds[0]), UniqueFd(fds[1])};
}

}  // namespace flockfork
