#pragma once

#include <absl/synchronization/mutex.h>

#include "base/condition_variable.h"
#include "base/status.h"

namespace flockfork {

// A value that several threads share. Its member `error` holds the first error of any of them;
// later ones are its consequences. Thread-safe.
template <typename Value>
class SharedState {
 public:
  template <typename Function>
  auto ReadValue(Function function) const {
    const absl::MutexLock lock(&mutex_);
    return std::invoke(function, value_);
  }

  template <typename Function>
  auto UpdateValue(Function function) {
    const absl::MutexLock lock(&mutex_);
    changed_.NotifyAll();
    return function(value_);
  }

  // Does nothing if `status` is OK.
  void RecordError(const absl::Status& status) {
    UpdateValue([&status](Value& value) { value.error.Update(status); });
  }

  // Waits for `predicate`, an error or `deadline`, and returns the error if there is one.
  // Otherwise returns the result of `predicate`.
  template <typename Predicate>
  absl::StatusOr<bool> WaitUntil(Predicate predicate, TimePoint deadline = TimePoint::max()) const {
    const absl::MutexLock lock(&mutex_);
    const bool is_true =
        changed_.WaitUntil(mutex_, deadline, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
          return !value_.error.ok() || static_cast<bool>(std::invoke(predicate, value_));
        });
    FF_RETURN_IF_ERROR(value_.error);
    return is_true;
  }

 private:
  mutable absl::Mutex mutex_;
  mutable ConditionVariable changed_;
  Value value_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
