#include "cluster/launch/grant_waiter.h"

#include <absl/cleanup/cleanup.h>

#include "base/status.h"
#include "metrics/metrics.h"

namespace flockfork {
namespace {

constexpr Duration kCheckInterval = 250ms;

}  // namespace

GrantWaiter::GrantWaiter(const ClusterContext& context, const std::string& fork_id)
    : queue_(context.queue) {
  watch_ = context.forks.WatchFork(fork_id, [this](const ForkState& state) {
    if (state.record_revision != 0 && state.record.phase() != proto::ForkRecord::ABORTED) return;
    const absl::MutexLock lock(&mutex_);
    record_status_.Update(state.record.phase() == proto::ForkRecord::ABORTED
                              ? MakeAbortError(state.record)
                              : absl::CancelledError("the fork has been removed"));
    wake_event_.Notify();
  });
}

absl::StatusOr<proto::HostGrant> GrantWaiter::WaitForGrant(
    QueueRequest request, TimePoint deadline, const std::function<absl::Status()>& check) {
  FF_RETURN_IF_ERROR(check());
  request.failed_start_count = grant_count_++;
  ticket_ = queue_.EnqueueRequest(request, [this] { wake_event_.Notify(); });
  GetMetrics().queued_forks.Increment();
  const absl::Cleanup leave_queue = [] { GetMetrics().queued_forks.Decrement(); };
  while (true) {
    wake_event_.WaitUntil(std::min(deadline, Clock::now() + kCheckInterval));
    FF_RETURN_IF_ERROR(CheckRecord());
    FF_RETURN_IF_ERROR(check());
    if (auto grant = ticket_->GetGrant()) return *std::move(grant);
  }
}

absl::Status GrantWaiter::CheckRecord() const {
  const absl::MutexLock lock(&mutex_);
  return record_status_;
}

}  // namespace flockfork
