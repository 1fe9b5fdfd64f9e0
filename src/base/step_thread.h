#pragma once

#include <functional>
#include <thread>

#include "base/condition_variable.h"

namespace flockfork {

// An auto-reset event for one waiting thread. Thread-safe.
class WakeEvent {
 public:
  void Notify();
  // Returns at `deadline`, or once Notify has been called since the last return.
  void WaitUntil(TimePoint deadline);

 private:
  absl::Mutex mutex_;
  ConditionVariable notified_;
  bool is_notified_ ABSL_GUARDED_BY(mutex_) = false;
};

// Calls `run_step` on a thread that the first RequestStep starts. `run_step` returns the time of
// its next call, or TimePoint::max() to wait for a request. Thread-safe.
class StepThread {
 public:
  StepThread(const char* thread_name, std::function<TimePoint()> run_step)
      : thread_name_(thread_name), run_step_(std::move(run_step)) {}
  ~StepThread() { StopThread(); }

  // Causes a step that begins after this call. Does not wait for it.
  void RequestStep();
  // Waits for the step in progress. Later requests have no effect.
  void StopThread();

 private:
  bool IsStopped() const;

  const char* const thread_name_;
  const std::function<TimePoint()> run_step_;
  WakeEvent wake_event_;
  mutable absl::Mutex mutex_;
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  std::jthread thread_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
