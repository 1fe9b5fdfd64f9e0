#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "transport/congestion/path_monitor.h"
#include "transport/peer_group.h"
#include "transport/sender/rejoin_policy.h"

namespace flockfork {

// The server's record of a host.
struct HostState {
  bool IsAlive(TimePoint now) const {
    constexpr Duration kHostTimeout = 5s;
    return status_time && now - *status_time <= kHostTimeout;
  }

  proto::ReceiverStatus status;
  std::optional<TimePoint> status_time;
  bool is_listed = false;  // In the PeerGroup.
  bool is_announcement_due = true;
  TimePoint announcement_time;

  PathMonitor path;
  RejoinPolicy rejoin_policy;
  std::vector<Endpoint> helpers;
  // The hosts whose helper this one is, and those of them that are catching up.
  uint32_t assigned_count = 0;
  uint32_t helped_count = 0;
};

using HostStateMap = absl::btree_map<Endpoint, HostState>;

}  // namespace flockfork
