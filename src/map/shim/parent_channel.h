#pragma once

#include <mutex>
#include <string>

#include "flockfork.h"
#include "map/control_protocol.h"

namespace flockfork {

// A clone's calls to the command, through the parent. Thread-safe.
class ParentChannel {
 public:
  explicit ParentChannel(ff_cluster* cluster) : cluster_(cluster) {}

  // Returns the payload of the reply. Repeats `request` until a reply arrives or the parent is in a
  // final state.
  absl::StatusOr<std::string> CallCommand(map_protocol::Request request);

 private:
  ff_cluster* cluster_;
  std::mutex mutex_;  // Held for a whole call, because a member has only one message queue.
};

}  // namespace flockfork
