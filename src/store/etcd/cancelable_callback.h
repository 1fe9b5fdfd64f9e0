#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <functional>
#include <thread>

namespace flockfork {

// A callback that any thread can cancel, even from inside the callback. Thread-safe.
template <typename... Arguments>
class CancelableCallback {
 public:
  explicit CancelableCallback(std::function<void(Arguments...)> function)
      : function_(std::move(function)) {}

  void RunUnlessCanceled(Arguments... arguments) {
    const absl::MutexLock lock(&mutex_);
    running_thread_ = std::this_thread::get_id();
    if (!is_canceled_) function_(arguments...);
    running_thread_ = std::thread::id();
  }

  // No call starts afterwards. Waits for one in progress on another thread.
  void CancelCalls() {
    if (running_thread_ == std::this_thread::get_id()) {
      mutex_.AssertHeld();
      is_canceled_ = true;
      return;
    }
    const absl::MutexLock lock(&mutex_);
    is_canceled_ = true;
  }

 private:
  const std::function<void(Arguments...)> function_;
  std::atomic<std::thread::id> running_thread_;
  absl::Mutex mutex_;
  bool is_canceled_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
