#pragma once

#include <absl/status/status.h>

#include <functional>

#include "base/condition_variable.h"
#include "base/time.h"

namespace flockfork {

// Bounds a blocking call that serves a guest.
struct WaitLimit {
  TimePoint deadline = TimePoint::max();
  // True once nobody waits for the answer. Polled, because a closed socket signals no condition.
  std::function<bool()> is_abandoned = [] { return false; };

  // Returns DeadlineExceeded or Cancelled once the call must end.
  absl::Status CheckLimit() const {
    if (Clock::now() >= deadline) return absl::DeadlineExceededError("the timeout expired");
    if (is_abandoned()) return absl::CancelledError("the caller has disconnected");
    return absl::OkStatus();
  }

  TimePoint GetNextCheckTime() const { return std::min(deadline, Clock::now() + 250ms); }

  // Waits on `condition` until `predicate`, which is evaluated at least once, holds.
  template <typename Predicate>
  absl::Status WaitUntil(ConditionVariable& condition, absl::Mutex& mutex,
                         Predicate predicate) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    while (!predicate()) {
      if (absl::Status status = CheckLimit(); !status.ok()) return status;
      condition.WaitUntil(mutex, GetNextCheckTime());
    }
    return absl::OkStatus();
  }
};

}  // namespace flockfork
