#pragma once

#include <absl/synchronization/mutex.h>

#include <condition_variable>

#include "base/time.h"

namespace flockfork {

// A condition variable for absl::Mutex with deadlines on the monotonic clock. Abseil's own timed
// waits use the wall clock, so a step of that clock prolongs them.
class ConditionVariable {
 public:
  void NotifyAll() { condition_.notify_all(); }

  // Can return spuriously.
  void WaitUntil(absl::Mutex& mutex, TimePoint deadline) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    Lockable lockable{mutex};
    condition_.wait_until(lockable, deadline);
  }

 private:
  struct Lockable {
    void lock() ABSL_NO_THREAD_SAFETY_ANALYSIS { mutex.Lock(); }
    void unlock() ABSL_NO_THREAD_SAFETY_ANALYSIS { mutex.Unlock(); }

    absl::Mutex& mutex;
  };

  std::condition_variable_any condition_;
};

}  // namespace flockfork
