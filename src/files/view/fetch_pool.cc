#include "files/view/fetch_pool.h"

#include <utility>

namespace flockfork {
namespace {

constexpr int kMaxRunningPrefetchCount = 8;
constexpr size_t kMaxQueuedPrefetchCount = 256;

}  // namespace

FetchPool::FetchPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {
  const absl::MutexLock lock(&mutex_);
  StartThread();
}

void FetchPool::StopThreads() {
  std::vector<std::jthread> threads;  // Joined after the lock is released.
  const absl::MutexLock lock(&mutex_);
  is_stopping_ = true;
  threads.swap(threads_);
  function_added_.NotifyAll();
}

void FetchPool::SubmitFetch(std::function<void()> function) {
  {
    const absl::MutexLock lock(&mutex_);
    fetches_.push_back(std::move(function));
  }
  function_added_.NotifyOne();
}

void FetchPool::SubmitPrefetch(std::function<void()> function) {
  {
    const absl::MutexLock lock(&mutex_);
    if (prefetches_.size() < kMaxQueuedPrefetchCount) prefetches_.push_back(std::move(function));
  }
  function_added_.NotifyOne();
}

void FetchPool::StartThread() {
  ++idle_count_;
  threads_.emplace_back(&FetchPool::RunFunctions, this);
}

void FetchPool::RunFunctions() {
  pthread_setname_np(pthread_self(), "ff-file-fetch");
  const absl::MutexLock lock(&mutex_);
  while (true) {
    function_added_.WaitForCondition(mutex_, [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
      return is_stopping_ || !fetches_.empty() ||
             (!prefetches_.empty() && running_prefetch_count_ < kMaxRunningPrefetchCount);
    });
    const bool is_prefetch = fetches_.empty();
    if (is_prefetch && is_stopping_) return;
    auto& functions = is_prefetch ? prefetches_ : fetches_;
    std::function<void()> function = std::move(functions.front());
    functions.pop_front();
    running_prefetch_count_ += is_prefetch ? 1 : 0;
    if (--idle_count_ == 0 && !is_stopping_ && threads_.size() < max_thread_count_) StartThread();
    mutex_.Unlock();
    std::exchange(function, nullptr)();
    mutex_.Lock();
    running_prefetch_count_ -= is_prefetch ? 1 : 0;
    ++idle_count_;
  }
}

}  // namespace flockfork
