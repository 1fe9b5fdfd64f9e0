#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <deque>

#include "event_queue.h"

namespace flockfork::simulator {

// Runs threads round-robin on the cores of one machine, so that work delays other work.
class CpuScheduler {
 public:
  // Runs at the start of its CPU time, and returns that time.
  using Job = absl::AnyInvocable<Duration()>;

  struct Thread {
    std::deque<Job> jobs;
    bool is_runnable = false;
  };

  CpuScheduler(EventQueue& events, size_t core_count)
      : events_(events), idle_core_count_(core_count) {}

  // `thread` must outlive the scheduler's events.
  void SubmitJob(Thread& thread, Job job);

 private:
  void DispatchThreads();
  void RunThread(Thread& thread, TimePoint slice_end_time);

  EventQueue& events_;
  size_t idle_core_count_;
  std::deque<Thread*> run_queue_;
};

}  // namespace flockfork::simulator
