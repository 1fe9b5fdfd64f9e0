#include "transport/runtime/worker_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

namespace flockfork {
namespace {

constexpr Duration kIdleTimeout = 2s;
constexpr size_t kQueuedFunctionsPerThread = 3;
constexpr Duration kMaxQueueDelay = 2ms;

}  // namespace

WorkerPool::~WorkerPool() {
  {
    const absl::MutexLock lock(&mutex_);
    is_stopping_ = true;
  }
  // No thread changes the lists from here on.
  for (Worker& worker : idle_workers_) worker.wakeup->NotifyOne();
  idle_workers_.clear();
  running_workers_.clear();
}

void WorkerPool::SubmitFunction(absl::AnyInvocable<void()> function, bool is_urgent) {
  const TimePoint now = Clock::now();
  std::shared_ptr<ConditionVariable> wakeup;
  absl::ReleasableMutexLock lock(&mutex_);
  (is_urgent ? urgent_functions_ : functions_).push_back({std::move(function), now});
  // Otherwise the running threads wake others as needed, which spares the caller that cost.
  if (is_urgent || running_workers_.empty() ||
      now - functions_.front().submit_time > kMaxQueueDelay) {
    wakeup = ActivateWorker();
  }
  lock.Release();
  if (wakeup != nullptr) wakeup->NotifyOne();
}

std::shared_ptr<ConditionVariable> WorkerPool::ActivateWorker() {
  if (running_workers_.size() == max_thread_count_) return nullptr;
  if (idle_workers_.empty()) {
    ended_workers_.clear();
    const auto worker = running_workers_.emplace(running_workers_.end());
    worker->thread = std::jthread([this, worker] { RunWorker(worker); });
    return nullptr;
  }
  running_workers_.splice(running_workers_.end(), idle_workers_, std::prev(idle_workers_.end()));
  running_workers_.back().is_idle = false;
  return running_workers_.back().wakeup;
}

void WorkerPool::RunWorker(std::list<Worker>::iterator self) {
  pthread_setname_np(pthread_self(), thread_name_);
  // A thread inherits the priority of the thread that submitted work, which may be raised.
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + nice_offset_);
  const absl::MutexLock lock(&mutex_);
  while (!is_stopping_) {
    auto& functions = urgent_functions_.empty() ? functions_ : urgent_functions_;
    if (!functions.empty()) {
      absl::AnyInvocable<void()> function = std::move(functions.front().function);
      functions.pop_front();
      const bool has_backlog =
          functions_.size() >= running_workers_.size() * kQueuedFunctionsPerThread;
      const auto wakeup = has_backlog ? ActivateWorker() : nullptr;
      mutex_.Unlock();
      if (wakeup != nullptr) wakeup->NotifyOne();
      std::exchange(function, nullptr)();
      mutex_.Lock();
      continue;
    }
    self->is_idle = true;
    idle_workers_.splice(idle_workers_.end(), running_workers_, self);
    if (!self->wakeup->WaitUntil(
            mutex_, Clock::now() + kIdleTimeout,
            [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return is_stopping_ || !self->is_idle; })) {
      ended_workers_.splice(ended_workers_.end(), idle_workers_, self);
      return;
    }
  }
}

}  // namespace flockfork
