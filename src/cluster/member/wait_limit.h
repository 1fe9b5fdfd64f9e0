#pragma once

#include <absl/status/status.h>

#include <condition_variable>
#include <functional>
#include <mutex>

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
  absl::Status WaitUntil(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                         Predicate predicate) const {
    while (!predicate()) {
      if (absl::Status status = CheckLimit(); !status.ok()) return status;
      condition.wait_until(lock, GetNextCheckTime());
    }
    return absl::OkStatus();
  }
};

}  // namespace flockfork
