#include "cpu_scheduler.h"

#include <utility>

namespace flockfork::simulator {
namespace {

constexpr Duration kTimeSlice = 3ms;
constexpr Duration kContextSwitchTime = 10us;

}  // namespace

void CpuScheduler::SubmitJob(Thread& thread, Job job) {
  thread.jobs.push_back(std::move(job));
  if (std::exchange(thread.is_runnable, true)) return;
  run_queue_.push_back(&thread);
  DispatchThreads();
}

void CpuScheduler::DispatchThreads() {
  for (; idle_core_count_ > 0 && !run_queue_.empty(); --idle_core_count_, run_queue_.pop_front()) {
    events_.ScheduleEvent(events_.GetTime() + kContextSwitchTime,
                          [this, thread = run_queue_.front()] {
                            RunThread(*thread, events_.GetTime() + kTimeSlice);
                          });
  }
}

void CpuScheduler::RunThread(Thread& thread, TimePoint slice_end_time) {
  if (!thread.jobs.empty() && events_.GetTime() < slice_end_time) {
    Job job = std::move(thread.jobs.front());
    thread.jobs.pop_front();
    events_.ScheduleEvent(events_.GetTime() + job(),
                          [this, &thread, slice_end_time] { RunThread(thread, slice_end_time); });
    return;
  }
  thread.is_runnable = !thread.jobs.empty();
  if (thread.is_runnable) run_queue_.push_back(&thread);
  ++idle_core_count_;
  DispatchThreads();
}

}  // namespace flockfork::simulator
