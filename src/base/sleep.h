#pragma once

#include <absl/synchronization/mutex.h>

#include <stop_token>

#include "base/condition_variable.h"
#include "base/time.h"

namespace flockfork {

// Sleeps for `duration`. Returns false, at once, if a stop is requested.
inline bool SleepUnlessStopped(Duration duration, const std::stop_token& stop_token) {
  absl::Mutex mutex;  // Guards no data.
  const absl::MutexLock lock(&mutex);
  ConditionVariable().WaitUntil(mutex, Clock::now() + duration, stop_token, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace flockfork
