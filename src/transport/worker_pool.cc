#include "transport/worker_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

#include "base/time.h"

namespace flockfork {
namespace {

constexpr Duration kIdleTimeout = 2s;
// Another thread starts only if the running ones fall this far behind, or work is urgent.
constexpr size_t kQueuedFunctionsPerThread = 2;

}  // namespace

WorkerPool::~WorkerPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  threads_.clear();
}

void WorkerPool::Submit(absl::AnyInvocable<void()> function, bool is_urgent) {
  std::unique_lock lock(mutex_);
  (is_urgent ? urgent_functions_ : functions_).push_back(std::move(function));
  const size_t queued_count = urgent_functions_.size() + functions_.size();
  const bool is_behind = threads_.empty() || (is_urgent && idle_count_ == 0) ||
                         queued_count > idle_count_ + kQueuedFunctionsPerThread;
  if (is_behind && threads_.size() < max_thread_count_) {
    ended_threads_.clear();
    const auto thread = threads_.emplace(threads_.end());
    *thread = std::jthread([this, thread] { RunWorker(thread); });
  }
  lock.unlock();
  has_work_.notify_one();
}

void WorkerPool::RunWorker(ThreadList::iterator self) {
  pthread_setname_np(pthread_self(), thread_name_);
  // A thread inherits the priority of the thread that submitted work, which may be raised.
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()));
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_count_;
    const bool has_work = has_work_.wait_for(lock, kIdleTimeout, [&] {
      return is_stopping_ || !urgent_functions_.empty() || !functions_.empty();
    });
    --idle_count_;
    if (is_stopping_) return;
    if (!has_work) {
      ended_threads_.splice(ended_threads_.end(), threads_, self);
      return;
    }
    auto& functions = urgent_functions_.empty() ? functions_ : urgent_functions_;
    absl::AnyInvocable<void()> function = std::move(functions.front());
    functions.pop_front();
    lock.unlock();
    std::exchange(function, nullptr)();
    lock.lock();
  }
}

}  // namespace flockfork
