// Limits the time for which the queue keeps hosts free for forks that do not fit yet.
#pragma once

#include <map>
#include <string>

#include "base/time.h"

namespace flockfork {

// For each fork that holds hosts, by fork ID: the clones on those hosts.
using BlockingCloneCounts = std::map<std::string, uint64_t>;

// A clone that a hold waits for may itself wait for a queued fork, as in a pipeline. So if none of
// the clones that block the oldest fork exits within a timeout, all holds are suspended for as
// long. The timeout then doubles, and so exceeds any finite run time in the end.
class HoldTimer {
 public:
  static constexpr Duration kInitialTimeout = 15s;

  bool IsSuspended(TimePoint now) const { return now < suspension_end_time_; }
  // Call after each evaluation.
  void NoteHolds(const BlockingCloneCounts& holds, TimePoint now);
  // Returns when the same holds need another evaluation.
  TimePoint GetNextChangeTime() const { return next_change_time_; }

 private:
  std::string oldest_fork_id_;
  Duration timeout_ = kInitialTimeout;
  uint64_t min_blocking_count_ = UINT64_MAX;  // Since the hold has started or resumed.
  TimePoint suspension_end_time_ = TimePoint::min();
  TimePoint next_change_time_ = TimePoint::max();
};

}  // namespace flockfork
