#pragma once

#include <absl/functional/any_invocable.h>

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace flockfork::simulator {

// The simulated clock. Events at the same time run in the order in which they were scheduled.
class EventQueue {
 public:
  // Far from zero, because state machines use a zero time point for "long ago".
  static constexpr TimePoint kStartTime = TimePoint{} + 1h;

  void ScheduleEvent(TimePoint time, absl::AnyInvocable<void()> function) {
    events_.push_back({std::max(time, now_), event_count_++, std::move(function)});
    std::push_heap(events_.begin(), events_.end(), IsLater);
  }

  // Runs the next event, or returns false if there is none up to `deadline`.
  bool RunNext(TimePoint deadline) {
    if (events_.empty() || events_.front().time > deadline) return false;
    std::pop_heap(events_.begin(), events_.end(), IsLater);
    Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    event.function();
    return true;
  }

  TimePoint GetTime() const { return now_; }

 private:
  struct Event {
    TimePoint time;
    uint64_t number;
    absl::AnyInvocable<void()> function;
  };

  static bool IsLater(const Event& left, const Event& right) {
    return std::tie(left.time, left.number) > std::tie(right.time, right.number);
  }

  TimePoint now_ = kStartTime;
  uint64_t event_count_ = 0;
  std::vector<Event> events_;
};

}  // namespace flockfork::simulator
