#pragma once

#include <absl/functional/any_invocable.h>

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

namespace flockfork {

// Runs functions on threads that start on demand and end when they have been idle. Thread-safe.
class WorkerPool {
 public:
  WorkerPool(const char* thread_name, size_t max_thread_count)
      : thread_name_(thread_name), max_thread_count_(max_thread_count) {}

  // Waits for the running functions, and discards the others.
  ~WorkerPool();

  void Submit(absl::AnyInvocable<void()> function, bool is_urgent);

 private:
  using ThreadList = std::list<std::jthread>;

  void RunWorker(ThreadList::iterator self);

  const char* thread_name_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<absl::AnyInvocable<void()>> urgent_functions_;
  std::deque<absl::AnyInvocable<void()>> functions_;
  size_t idle_count_ = 0;
  bool is_stopping_ = false;
  ThreadList threads_;
  ThreadList ended_threads_;
};

}  // namespace flockfork
