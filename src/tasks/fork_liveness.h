#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <set>
#include <string>

#include "store/fork_store.h"

namespace flockfork {

// Finds out whether a task queue without workers can expect one. Thread-safe.
class ForkLiveness {
 public:
  // See task_protocol::kResetIfAbandonedFlag for `resets_if_abandoned`.
  ForkLiveness(ForkStore& forks, bool resets_if_abandoned)
      : forks_(forks), resets_if_abandoned_(resets_if_abandoned) {}

  // Returns true if one of `fork_ids` waits for hosts or has a running clone, and false if etcd is
  // unreachable. Otherwise the newest fork decides: -ECONNRESET if it has lost its daemon while it
  // was queued, -EAGAIN if it was aborted for another reason or has outlasted its queue timeout,
  // or else -EHOSTDOWN.
  absl::StatusOr<bool> CheckForks(const std::set<std::string>& fork_ids);
  // Whether the last check has reported a queue timeout without etcd. That fork may still start.
  bool HasUnconfirmedTimeout() const { return has_unconfirmed_timeout_; }
  // A worker shows that the wait for hosts has ended, even if etcd is unreachable later.
  void RecordWorker() { has_started_ = true; }

 private:
  void WatchQueuedFork(const ForkState& state) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  ForkStore& forks_;
  const bool resets_if_abandoned_;
  std::atomic<bool> is_queued_ = false;
  std::atomic<bool> has_started_ = false;
  std::atomic<bool> has_unconfirmed_timeout_ = false;
  absl::Mutex mutex_;
  TimePoint next_read_time_ ABSL_GUARDED_BY(mutex_);  // While is_queued_.
  // When the last fork that was seen waiting for hosts gives up.
  TimePoint queue_deadline_ ABSL_GUARDED_BY(mutex_) = TimePoint::max();
  // From when a failed read of etcd counts as that timeout.
  TimePoint expiry_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::max();
  std::unique_ptr<ForkWatch> watch_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
