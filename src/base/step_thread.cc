#include "base/step_thread.h"

#include <pthread.h>

namespace flockfork {

void WakeEvent::Notify() {
  const absl::MutexLock lock(&mutex_);
  is_notified_ = true;
  notified_.NotifyAll();
}

void WakeEvent::WaitUntil(TimePoint deadline) {
  const absl::MutexLock lock(&mutex_);
  while (!is_notified_ && Clock::now() < deadline) notified_.WaitUntil(mutex_, deadline);
  is_notified_ = false;
}

void StepThread::RequestStep() {
  const absl::MutexLock lock(&mutex_);
  if (is_stopped_) return;
  if (thread_.joinable()) return wake_event_.Notify();
  thread_ = std::jthread([this] {
    pthread_setname_np(pthread_self(), thread_name_);
    while (!IsStopped()) wake_event_.WaitUntil(run_step_());
  });
}

void StepThread::StopThread() {
  std::jthread thread;  // Joined after the lock is released.
  const absl::MutexLock lock(&mutex_);
  is_stopped_ = true;
  thread.swap(thread_);
  wake_event_.Notify();
}

bool StepThread::IsStopped() const {
  const absl::MutexLock lock(&mutex_);
  return is_stopped_;
}

}  // namespace flockfork
