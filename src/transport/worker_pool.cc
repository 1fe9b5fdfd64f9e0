#include "transport/worker_pool.h"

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
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  // No thread changes the lists from here on.
  for (Worker& worker : idle_workers_) worker.wakeup->notify_one();
  idle_workers_.clear();
  running_workers_.clear();
}

void WorkerPool::Submit(absl::AnyInvocable<void()> function, bool is_urgent) {
  const TimePoint now = Clock::now();
  std::unique_lock lock(mutex_);
  (is_urgent ? urgent_functions_ : functions_).push_back({std::move(function), now});
  // Otherwise the running threads wake others as needed, which spares the caller that cost.
  if (is_urgent || running_workers_.empty() ||
      now - functions_.front().submit_time > kMaxQueueDelay) {
    WakeWorker(std::move(lock));
  }
}

void WorkerPool::WakeWorker(std::unique_lock<std::mutex> lock) {
  if (running_workers_.size() == max_thread_count_) return;
  if (idle_workers_.empty()) {
    ended_workers_.clear();
    const auto worker = running_workers_.emplace(running_workers_.end());
    worker->thread = std::jthread([this, worker] { RunWorker(worker); });
    return;
  }
  running_workers_.splice(running_workers_.end(), idle_workers_, std::prev(idle_workers_.end()));
  running_workers_.back().is_idle = false;
  const std::shared_ptr<std::condition_variable> wakeup = running_workers_.back().wakeup;
  lock.unlock();  // The thread would otherwise wake only to wait for the lock.
  wakeup->notify_one();
}

void WorkerPool::RunWorker(std::list<Worker>::iterator self) {
  pthread_setname_np(pthread_self(), thread_name_);
  // A thread inherits the priority of the thread that submitted work, which may be raised.
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + nice_offset_);
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    auto& functions = urgent_functions_.empty() ? functions_ : urgent_functions_;
    if (!functions.empty()) {
      absl::AnyInvocable<void()> function = std::move(functions.front().function);
      functions.pop_front();
      if (functions_.size() >= running_workers_.size() * kQueuedFunctionsPerThread) {
        WakeWorker(std::move(lock));
      } else {
        lock.unlock();
      }
      std::exchange(function, nullptr)();
      lock = std::unique_lock(mutex_);
      continue;
    }
    self->is_idle = true;
    idle_workers_.splice(idle_workers_.end(), running_workers_, self);
    if (!self->wakeup->wait_for(lock, kIdleTimeout,
                                [&] { return is_stopping_ || !self->is_idle; })) {
      ended_workers_.splice(ended_workers_.end(), idle_workers_, self);
      return;
    }
  }
}

}  // namespace flockfork
