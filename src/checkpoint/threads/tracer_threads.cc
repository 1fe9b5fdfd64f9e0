#include "checkpoint/threads/tracer_threads.h"

#include <unistd.h>

#include <csignal>

#include "base/time.h"

namespace flockfork {

TracerThread::TracerThread(std::function<void()> run)
    : thread_([this, run = std::move(run)] {
        tid_ = gettid();
        run();
      }) {}

TracerThread::~TracerThread() {
  thread_.join();
  while (tgkill(getpid(), tid_, 0) == 0) std::this_thread::sleep_for(10us);
}

TracerGroup::TracerGroup(size_t tracer_count) {
  for (size_t index = 1; index < tracer_count; ++index) {
    workers_.push_back(std::make_unique<TracerThread>([this, index] { ServeTasks(index); }));
  }
}

TracerGroup::~TracerGroup() {
  const absl::MutexLock lock(&mutex_);
  task_ = nullptr;
  ++task_sequence_;
  task_started_.NotifyAll();
}

absl::Status TracerGroup::RunTask(const Task& task) {
  const absl::MutexLock lock(&mutex_);
  task_ = &task;
  ++task_sequence_;
  running_count_ = workers_.size();
  status_ = absl::OkStatus();
  mutex_.Unlock();
  task_started_.NotifyAll();
  absl::Status status = task(0);
  mutex_.Lock();
  task_finished_.WaitForCondition(
      mutex_, [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return running_count_ == 0; });
  status.Update(status_);
  return status;
}

void TracerGroup::ServeTasks(size_t tracer_index) {
  const absl::MutexLock lock(&mutex_);
  for (uint64_t sequence = 1;; ++sequence) {
    task_started_.WaitForCondition(
        mutex_, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return task_sequence_ == sequence; });
    const Task* task = task_;
    if (task == nullptr) return;
    mutex_.Unlock();
    const absl::Status status = (*task)(tracer_index);
    mutex_.Lock();
    status_.Update(status);
    if (--running_count_ == 0) task_finished_.NotifyOne();
  }
}

}  // namespace flockfork
