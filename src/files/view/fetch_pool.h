#pragma once

#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "base/condition_variable.h"

namespace flockfork {

// The threads that wait for the network on behalf of a FuseServer. Each new thread is started by
// another one of the pool, and so has the descriptor table of the pool's creator. Thread-safe.
class FetchPool {
 public:
  explicit FetchPool(size_t max_thread_count);
  ~FetchPool() { StopThreads(); }

  void SubmitFetch(std::function<void()> function);
  // Only a few of these run at once.
  void SubmitPrefetch(std::function<void()> function);
  // Waits for the fetches so far. No other function starts afterwards.
  void StopThreads();

 private:
  void StartThread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunFunctions();

  const size_t max_thread_count_;
  absl::Mutex mutex_;
  ConditionVariable function_added_;
  std::deque<std::function<void()>> fetches_ ABSL_GUARDED_BY(mutex_);
  std::deque<std::function<void()>> prefetches_ ABSL_GUARDED_BY(mutex_);
  int idle_count_ ABSL_GUARDED_BY(mutex_) = 0;
  int running_prefetch_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
