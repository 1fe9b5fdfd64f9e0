#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/time.h"
#include "map/control_protocol.h"

namespace flockfork {

// Decides when the parent answers each clone's request. Sans-IO, and not thread-safe.
class RequestScheduler {
 public:
  // A reply that takes longer goes to a dead or slow host, and no longer counts as active.
  static constexpr Duration kActiveTimeout = 1s;

  // Input blocks beyond `max_active_read_count` wait, and the lowest clone ID goes next.
  explicit RequestScheduler(size_t max_active_read_count)
      : max_active_read_count_(max_active_read_count) {}

  // Replaces a waiting request of the same clone, which it repeats or which was an earlier
  // attempt's.
  void AddRequest(const map_protocol::Request& request);

  // Returns the requests to answer now. Each clone has at most one until FinishRequest.
  std::vector<map_protocol::Request> StartRequests(TimePoint now);

  void FinishRequest(uint32_t clone_id);

 private:
  size_t max_active_read_count_;
  std::map<uint32_t, map_protocol::Request> waiting_requests_;  // By clone ID.
  std::map<uint32_t, TimePoint> active_deadlines_;  // By clone ID, for each started request.
};

}  // namespace flockfork
