#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cluster/cluster_context.h"
#include "cluster/queue/fork_queue.h"
#include "store/fork_store.h"

namespace flockfork {

// A new fork's stay in the queue. It keeps the last grant until it is destroyed. Not thread-safe.
class GrantWaiter {
 public:
  // The fork's record must exist.
  GrantWaiter(const ClusterContext& context, const std::string& fork_id);

  // Returns an earlier grant to the queue. Fails once the fork is aborted, or with the first error
  // of `check`, which it calls periodically and at `deadline`.
  absl::StatusOr<proto::HostGrant> WaitForGrant(QueueRequest request, TimePoint deadline,
                                                const std::function<absl::Status()>& check);

  // Fails if the record is aborted, as by a kill.
  absl::Status CheckRecord() const;

 private:
  ForkQueue& queue_;
  uint32_t grant_count_ = 0;
  mutable absl::Mutex mutex_;
  absl::Status record_status_ ABSL_GUARDED_BY(mutex_);
  WakeEvent wake_event_;
  std::unique_ptr<QueueTicket> ticket_;
  std::unique_ptr<ForkWatch> watch_;
};

}  // namespace flockfork
