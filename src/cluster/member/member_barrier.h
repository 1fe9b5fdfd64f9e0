#pragma once

#include <absl/synchronization/mutex.h>

#include "base/condition_variable.h"
#include "cluster/fork_view.h"
#include "cluster/member/member_rules.h"
#include "cluster/member/messenger.h"
#include "store/fork_store.h"

namespace flockfork {

// The barrier calls of one member attempt. Errors are guest errors. Thread-safe.
//
// Only a write to etcd withdraws an arrival, so a call that has arrived cannot time out without
// etcd. A call with a timeout therefore first announces itself, and arrives once all members have.
class MemberBarrier {
 public:
  struct Call {
    // Succeeds if the guest will wait for the outcome. Empty if it has already agreed to that.
    std::function<absl::Status()> propose_arrival;
    // The barrier counts as passed only if this succeeds, since a guest that has stopped waiting
    // repeats its call.
    std::function<absl::Status()> send_reply;
    bool is_poll = false;  // A timeout does not withdraw the arrival.
  };

  MemberBarrier(ForkStore& forks, MemberIdentity identity, std::shared_ptr<ForkView> view)
      : forks_(forks), identity_(std::move(identity)), view_(std::move(view)) {}

  absl::Status WaitBarrier(WaitLimit limit, const Call& call);

 private:
  enum class Step { kAnnouncement, kArrival };

  absl::Status WaitForAnnouncements(uint64_t barrier_number, const WaitLimit& limit, bool is_poll);
  absl::Status RecordStep(Step step, uint64_t barrier_number, const WaitLimit& limit);
  // Returns the barrier's state, which is kWaiting if the arrival is withdrawn. Waits while etcd
  // has no quorum.
  absl::StatusOr<BarrierState> WithdrawArrival(uint64_t barrier_number);

  ForkStore& forks_;
  const MemberIdentity identity_;
  const std::shared_ptr<ForkView> view_;

  absl::Mutex barrier_mutex_;
  ConditionVariable barrier_call_ended_;
  const WaitLimit* active_limit_ ABSL_GUARDED_BY(barrier_mutex_) = nullptr;
  // These belong to the thread that has set active_limit_.
  uint64_t next_barrier_number_ = 1;
  uint64_t last_arrival_number_ = 0;
};

}  // namespace flockfork
