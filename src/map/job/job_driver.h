#pragma once

#include <absl/synchronization/mutex.h>

#include <thread>

#include "base/condition_variable.h"
#include "jobs/job_controller.h"

namespace flockfork {

// Runs a JobController on threads and the real clock. Each blocking operation has a detached
// thread, so that a job can be aborted no matter where the others are blocked. Those threads can
// outlive the job, so the object must never be destroyed. Thread-safe.
class JobDriver {
 public:
  explicit JobDriver(JobController& controller) : controller_(controller) {}

  // Serves the controller's timers until the job is final. Returns the job's error.
  absl::Status RunUntilFinal() {
    const absl::MutexLock lock(&mutex_);
    for (PollController(); !controller_.IsFinal(); PollController()) {
      timer_changed_.WaitUntil(mutex_, poll_time_);
    }
    return controller_.GetError();
  }

  // `handle_event`, the predicates below and the methods of JobIo and QueueIo exclude each other.
  template <typename Function>
  void HandleEvent(Function handle_event) {
    const absl::MutexLock lock(&mutex_);
    handle_event(controller_);
    PollController();
  }

  void FailJob(const absl::Status& error) {
    HandleEvent([&error](JobController& controller) { controller.FailJob(error); });
  }

  template <typename Result, typename Operation>
  void RunOnWorker(JobCallback<Result> on_finish, Operation operation) {
    std::thread([this, on_finish = std::move(on_finish), operation = std::move(operation)] {
      const Result result = operation();
      HandleEvent([&](JobController& /*controller*/) { on_finish(result, Clock::now()); });
    }).detach();
  }

  template <typename Function>
  auto ReadQueue(Function function) const {
    const absl::MutexLock lock(&mutex_);
    return std::invoke(function, std::as_const(controller_).GetQueue());
  }

  // Returns once `predicate` is true for the QueueController, or with the job's error.
  template <typename Predicate>
  absl::Status WaitForQueue(Predicate predicate) const {
    const absl::MutexLock lock(&mutex_);
    while (controller_.GetError().ok() && !std::invoke(predicate, controller_.GetQueue())) {
      changed_.WaitUntil(mutex_, TimePoint::max());
    }
    return controller_.GetError();
  }

 private:
  void PollController() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const TimePoint previous_time = std::exchange(poll_time_, controller_.Poll(Clock::now()));
    changed_.NotifyAll();
    if (poll_time_ < previous_time || controller_.IsFinal()) timer_changed_.NotifyOne();
  }

  mutable absl::Mutex mutex_;
  mutable ConditionVariable changed_;
  ConditionVariable timer_changed_;
  JobController& controller_ ABSL_GUARDED_BY(mutex_);
  TimePoint poll_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
