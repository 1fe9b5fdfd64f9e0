#include "cluster/queue/hold_timer.h"

namespace flockfork {

void HoldTimer::NoteHolds(const BlockingCloneCounts& holds, TimePoint now) {
  if (holds.empty()) {
    min_blocking_count_ = UINT64_MAX;
    next_change_time_ = IsSuspended(now) ? suspension_end_time_ : TimePoint::max();
    return;
  }
  const auto& [fork_id, blocking_count] = *holds.begin();
  if (fork_id != oldest_fork_id_) {
    *this = {};
    oldest_fork_id_ = fork_id;
  }
  if (blocking_count < min_blocking_count_) {
    min_blocking_count_ = blocking_count;
    next_change_time_ = now + timeout_;
  } else if (now >= next_change_time_) {
    suspension_end_time_ = now + timeout_;
    timeout_ *= 2;
    min_blocking_count_ = UINT64_MAX;
  }
}

}  // namespace flockfork
