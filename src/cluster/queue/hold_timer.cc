#include "cluster/queue/hold_timer.h"

#include <utility>

namespace flockfork {

bool HoldTimer::IsSuspended(const std::string& host_name, TimePoint now) const {
  const auto entry = suspension_end_times_.find(host_name);
  return entry != suspension_end_times_.end() && now < entry->second;
}

void HoldTimer::RecordHolds(const HostHolds& holds, TimePoint now) {
  std::erase_if(timers_, [&](const auto& entry) { return !holds.contains(entry.first); });
  const auto previous_end_times = std::exchange(suspension_end_times_, {});
  next_change_time_ = TimePoint::max();
  for (const auto& [fork_id, hold] : holds) {
    ForkTimer& timer = timers_[fork_id];
    next_change_time_ =
        std::min(next_change_time_, timer.RecordHold(hold.blocking_clone_count, now));
    for (const std::string& name : hold.host_names) {
      suspension_end_times_.try_emplace(name, timer.suspension_end_time);
    }
  }
  if (suspension_end_times_ != previous_end_times) next_change_time_ = now;
}

TimePoint HoldTimer::ForkTimer::RecordHold(uint64_t blocking_clone_count, TimePoint now) {
  if (now < suspension_end_time) return suspension_end_time;
  if (blocking_clone_count < min_blocking_count) {
    min_blocking_count = blocking_clone_count;
    expiry_time = now + timeout;
  }
  if (now < expiry_time) return expiry_time;
  suspension_end_time = now + timeout;
  timeout *= 2;
  min_blocking_count = UINT64_MAX;
  return suspension_end_time;
}

}  // namespace flockfork
