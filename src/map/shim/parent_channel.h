#pragma once

#include <optional>
#include <span>
#include <vector>

#include "flockfork.h"
#include "map/control_protocol.h"
#include "map/shim/guest_mutex.h"

namespace flockfork {

// A clone's calls to the command, through the parent. Thread-safe.
class ParentChannel {
 public:
  explicit ParentChannel(ff_cluster* cluster);

  // Stores the payload of the reply in `payload` and returns its size. Repeats `request` until a
  // reply arrives or the parent is in a final state.
  absl::StatusOr<size_t> CallCommand(map_protocol::Request request, std::span<char> payload = {});

 private:
  std::optional<size_t> ReceivePayload(uint64_t request_id, std::span<char> payload)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  ff_cluster* cluster_;
  GuestMutex mutex_;  // Held for a whole call, because a member has only one message queue.
  std::vector<char> message_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
