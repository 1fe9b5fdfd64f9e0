#pragma once

#include "base/unique_fd.h"

namespace flockfork {

// While these are open, a process waits for a dead FuseServer instead of getting an error.
struct FuseReferences {
  // Holds new requests, which SIGKILL ends. The process itself can therefore keep it.
  UniqueFd connection;
  // Holds the requests that the server has read, which no signal ends. The init process keeps it
  // until it has killed its namespace, and the daemon only briefly.
  UniqueFd device;
};

}  // namespace flockfork
