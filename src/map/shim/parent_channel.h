#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "flockfork.h"
#include "map/control_protocol.h"

namespace flockfork {

// A clone's calls to the command, through the parent. Thread-safe.
class ParentChannel {
 public:
  explicit ParentChannel(ff_cluster* cluster);

  // Stores the payload of the reply in `payload` and returns its size. Repeats `request` until a
  // reply arrives or the parent is in a final state.
  absl::StatusOr<size_t> CallCommand(map_protocol::Request request, std::span<char> payload = {});

 private:
  std::optional<size_t> ReceivePayload(uint64_t request_id, std::span<char> payload);

  ff_cluster* cluster_;
  std::mutex mutex_;  // Held for a whole call, because a member has only one message queue.
  std::vector<char> message_;
};

}  // namespace flockfork
