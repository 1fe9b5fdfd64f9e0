#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <map>
#include <set>
#include <string>

#include "cluster/cluster_context.h"
#include "store/fork_store.h"

namespace flockfork {

// Finds out whether a task queue without workers can expect one. Thread-safe.
class ForkLiveness {
 public:
  // See task_protocol::kResetIfAbandonedFlag for `resets_if_abandoned`.
  ForkLiveness(const ClusterContext& context, bool resets_if_abandoned)
      : context_(context), resets_if_abandoned_(resets_if_abandoned) {}

  // Returns true if one of `fork_ids` waits for hosts or has a running clone, and false if etcd is
  // unreachable. Otherwise the newest fork decides: -ECONNRESET if it has lost its daemon while it
  // was queued, -EAGAIN if it was aborted for another reason or has outlasted its queue timeout,
  // or else -EHOSTDOWN.
  absl::StatusOr<bool> CheckForks(const std::set<std::string>& fork_ids);

 private:
  // If etcd is unreachable, returns the abort that the parent's host is about to record. Only that
  // host commits the fork, so no clone starts after this has reported a queue timeout.
  absl::StatusOr<ForkState> ReadFork(const std::string& fork_id)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void WatchQueuedFork(const ForkState& state) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ClusterContext& context_;
  const bool resets_if_abandoned_;
  std::atomic<bool> is_queued_ = false;
  absl::Mutex mutex_;
  TimePoint next_read_time_ ABSL_GUARDED_BY(mutex_);  // While is_queued_.
  // The forks that were not committed at their last read, by ID.
  std::map<std::string, proto::ForkRecord> uncommitted_forks_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<ForkWatch> watch_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
