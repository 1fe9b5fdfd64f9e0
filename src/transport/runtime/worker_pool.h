#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/synchronization/mutex.h>

#include <cstddef>
#include <deque>
#include <list>
#include <memory>
#include <thread>

#include "base/condition_variable.h"
#include "base/time.h"

namespace flockfork {

// Runs functions on threads that start on demand and end when they have been idle. A wake-up costs
// as much as a function, so a thread is woken only if the running ones fall behind, or for urgent
// work. Thread-safe.
class WorkerPool {
 public:
  // The threads have the process's nice value plus `nice_offset`.
  WorkerPool(const char* thread_name, size_t max_thread_count, int nice_offset = 0)
      : thread_name_(thread_name), max_thread_count_(max_thread_count), nice_offset_(nice_offset) {}

  // Waits for the running functions, and discards the others.
  ~WorkerPool();

  void SubmitFunction(absl::AnyInvocable<void()> function, bool is_urgent);

 private:
  struct Worker {
    // Shared, because it is notified without the lock.
    std::shared_ptr<ConditionVariable> wakeup = std::make_shared<ConditionVariable>();
    bool is_idle = false;
    std::jthread thread;
  };
  struct QueuedFunction {
    absl::AnyInvocable<void()> function;
    TimePoint submit_time;
  };

  // Adds a running thread, unless all are running. If that thread was idle, returns what the caller
  // must notify after releasing `mutex_`: it would otherwise wake only to wait for the lock.
  std::shared_ptr<ConditionVariable> ActivateWorker() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunWorker(std::list<Worker>::iterator self);

  const char* thread_name_;
  const size_t max_thread_count_;
  const int nice_offset_;
  absl::Mutex mutex_;
  std::deque<QueuedFunction> urgent_functions_ ABSL_GUARDED_BY(mutex_);
  std::deque<QueuedFunction> functions_ ABSL_GUARDED_BY(mutex_);
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::list<Worker> running_workers_ ABSL_GUARDED_BY(mutex_);
  // The last one is woken first: its data is in the CPU's cache, and the others can time out.
  std::list<Worker> idle_workers_ ABSL_GUARDED_BY(mutex_);
  std::list<Worker> ended_workers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
