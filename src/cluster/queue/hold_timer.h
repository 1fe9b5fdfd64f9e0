// Limits the time for which the queue keeps hosts free for forks that do not fit yet.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace flockfork {

struct HostHold {
  std::vector<std::string> host_names;
  uint64_t blocking_clone_count = 0;  // On those of the hosts that lack room.
};

using HostHolds = std::map<std::string, HostHold>;  // By fork ID, and so oldest first.

// A clone that a hold waits for may itself wait for a queued fork, as in a pipeline. So if none of
// the clones that block a fork exits within a timeout, its hold is suspended for as long. The
// timeout then doubles, and so exceeds any finite run time in the end. The oldest hold on a host
// decides for all of them, because they could otherwise cover each other's suspensions.
class HoldTimer {
 public:
  static constexpr Duration kInitialTimeout = 15s;

  bool IsSuspended(const std::string& host_name, TimePoint now) const;
  // Call after each evaluation, also with the suspended holds.
  void RecordHolds(const HostHolds& holds, TimePoint now);
  // Returns when the same holds need another evaluation.
  TimePoint GetNextChangeTime() const { return next_change_time_; }

 private:
  struct ForkTimer {
    // Returns when the hold must be evaluated again.
    TimePoint RecordHold(uint64_t blocking_clone_count, TimePoint now);

    Duration timeout = kInitialTimeout;
    uint64_t min_blocking_count = UINT64_MAX;  // Since the hold has started or resumed.
    TimePoint expiry_time;
    TimePoint suspension_end_time = TimePoint::min();
  };

  std::map<std::string, ForkTimer> timers_;                           // By fork ID.
  absl::flat_hash_map<std::string, TimePoint> suspension_end_times_;  // By host name.
  TimePoint next_change_time_ = TimePoint::max();
};

}  // namespace flockfork
