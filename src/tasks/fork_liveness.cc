#include "tasks/fork_liveness.h"

#include "base/status.h"
#include "cluster/guest_error.h"
#include "cluster/member/member_rules.h"

namespace flockfork {
namespace {

// A watch does not report that etcd is unreachable.
constexpr Duration kQueuedReadInterval = 30s;
// A fork that has its hosts outlasts its queue timeout, unless etcd fails for longer than a
// failover.
constexpr Duration kStoreFailoverTimeout = 5s;

constexpr char kAllFinalMessage[] = "tasks remain, and every clone is final";

int GetAbortErrorNumber(const proto::ForkRecord& record) {
  if (record.is_killed()) return EHOSTDOWN;
  const std::string& reason = record.abort_reason();
  return reason == kParentHostLossReason || reason == kSnapshotLossReason ? ECONNRESET : EAGAIN;
}

absl::Status DescribeEnd(const ForkState& state) {
  if (!state.IsCommitted()) {
    return MakeGuestError(GetAbortErrorNumber(state.record),
                          MakeAbortError(state.record).message());
  }
  for (size_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state.members[clone_id];
    if (clone.state() != proto::MemberRecord::FAILED) continue;
    return MakeGuestError(
        EHOSTDOWN,
        absl::StrFormat("%s; clone %d failed: %s; see `flockfork logs %s %d`", kAllFinalMessage,
                        clone_id, clone.failure_reason(), state.record.fork_id(), clone_id));
  }
  return MakeGuestError(EHOSTDOWN, kAllFinalMessage);
}

TimePoint GetQueueDeadline(const proto::ForkRecord& record) {
  if (!IsLaunching(record) || record.queue_timeout_ms() == 0) return TimePoint::max();
  return Clock::now() + std::chrono::milliseconds(record.queue_timeout_ms()) -
         std::chrono::microseconds(GetUnixMicroseconds() - record.created_unix_us());
}

}  // namespace

absl::StatusOr<bool> ForkLiveness::CheckForks(const std::set<std::string>& fork_ids) {
  const absl::MutexLock lock(&mutex_);
  if (is_queued_ && Clock::now() < std::min(next_read_time_, queue_deadline_)) return true;
  watch_.reset();
  is_queued_ = false;
  has_unconfirmed_timeout_ = false;
  absl::Status failure = MakeGuestError(EHOSTDOWN, kAllFinalMessage);
  for (const std::string& fork_id : fork_ids) {
    const absl::StatusOr<ForkState> state = forks_.ReadFork(fork_id, Clock::now() + 500ms);
    if (absl::IsNotFound(state.status())) continue;
    if (!state.ok() && (has_started_ || Clock::now() < expiry_time_)) return false;
    if (!state.ok()) {
      has_unconfirmed_timeout_ = true;
      return MakeGuestError(
          EAGAIN,
          "the queue timeout expired while etcd was unreachable; check it with `flockfork doctor`");
    }
    if (IsLaunching(state->record)) WatchQueuedFork(*state);
    expiry_time_ = queue_deadline_ = GetQueueDeadline(state->record);
    if (state->record.phase() == proto::ForkRecord::PREPARING && expiry_time_ != TimePoint::max()) {
      expiry_time_ = std::max(expiry_time_, Clock::now()) + kStoreFailoverTimeout;
    }
    if (MayRunClones(*state)) return true;
    const bool is_abandoned = state->record.kill_cause() == proto::ForkRecord::ABANDONED;
    failure = is_abandoned && resets_if_abandoned_
                  ? MakeGuestError(ECONNRESET, "every host of the fork was lost")
                  : DescribeEnd(*state);
  }
  return failure;
}

// Thousands of forks can be queued for hours, which must cost etcd next to nothing.
void ForkLiveness::WatchQueuedFork(const ForkState& state) {
  is_queued_ = true;
  next_read_time_ = Clock::now() + kQueuedReadInterval;
  watch_ = forks_.WatchFork(state.record.fork_id(), [this](const ForkState& current) {
    if (current.IsCommitted()) has_started_ = true;
    is_queued_ = current.record_revision != 0 && IsLaunching(current.record);
  });
}

}  // namespace flockfork
