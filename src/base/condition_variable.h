#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <climits>
#include <cstdint>
#include <stop_token>

#include "base/time.h"

namespace flockfork {

// A condition variable for absl::Mutex with deadlines on the monotonic clock. Abseil's own timed
// waits use the wall clock, so a step of that clock prolongs them, and std::condition_variable_any
// wakes a thread while it holds a second mutex that the thread needs.
//
// A predicate runs with `mutex` held. If it reads guarded members, declare it with
// ABSL_SHARED_LOCKS_REQUIRED.
class ConditionVariable {
 public:
  void NotifyOne() { WakeThreads(1); }
  void NotifyAll() { WakeThreads(INT_MAX); }

  // Can return spuriously.
  void WaitUntil(absl::Mutex& mutex, TimePoint deadline) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    WaitForNotification(mutex, deadline, {});
  }

  // Returns false if `predicate` is still false at `deadline` or after a stop request.
  template <typename Predicate>
  bool WaitUntil(absl::Mutex& mutex, TimePoint deadline, const std::stop_token& stop_token,
                 Predicate predicate)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    while (!predicate()) {
      if (stop_token.stop_requested() || Clock::now() >= deadline) return false;
      WaitForNotification(mutex, deadline, stop_token);
    }
    return true;
  }

  template <typename Predicate>
  bool WaitUntil(absl::Mutex& mutex, TimePoint deadline, Predicate predicate)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    return WaitUntil(mutex, deadline, {}, predicate);
  }

  template <typename Predicate>
  void WaitForCondition(absl::Mutex& mutex, Predicate predicate)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    WaitUntil(mutex, TimePoint::max(), predicate);
  }

 private:
  void WaitForNotification(absl::Mutex& mutex, TimePoint deadline,
                           const std::stop_token& stop_token) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void WakeThreads(int max_thread_count);

  std::atomic<uint32_t> notification_count_ = 0;  // The futex word.
  std::atomic<uint32_t> waiter_count_ = 0;
};

}  // namespace flockfork
