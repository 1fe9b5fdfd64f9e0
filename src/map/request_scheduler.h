#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/time.h"
#include "map/control_protocol.h"

namespace flockfork {

// Decides when the parent answers each clone's request. Sans-IO, and not thread-safe.
//
// Input goes to the lowest clone IDs first. With equal shares of the link, all slices would finish
// together, and the merge, which needs them in order, could not overlap with the streaming.
class RequestScheduler {
 public:
  // Enough blocks in flight to fill the link.
  static constexpr size_t kMaxActiveReads = 8;
  // A reply that takes longer goes to a dead or slow host, and no longer counts as active.
  static constexpr Duration kActiveTimeout = 1s;

  // Replaces a waiting request of the same clone, which it repeats or which was an earlier
  // attempt's.
  void AddRequest(const map_protocol::Request& request);

  // Returns the requests to answer now. Each clone has at most one until FinishRequest.
  std::vector<map_protocol::Request> StartRequests(TimePoint now);

  void FinishRequest(uint32_t clone_id);

 private:
  std::map<uint32_t, map_protocol::Request> waiting_requests_;  // By clone ID.
  std::map<uint32_t, TimePoint> active_deadlines_;  // By clone ID, for each started request.
};

}  // namespace flockfork
