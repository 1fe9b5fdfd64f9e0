#include "tasks/fork_liveness.h"

#include "base/status.h"
#include "cluster/guest_error.h"
#include "cluster/member/member_rules.h"

namespace flockfork {
namespace {

// A watch does not report that etcd is unreachable.
constexpr Duration kQueuedReadInterval = 30s;

int GetAbortErrorNumber(const proto::ForkRecord& record) {
  if (record.is_killed()) return EHOSTDOWN;
  const std::string& reason = record.abort_reason();
  return reason == kParentHostLossReason || reason == kSnapshotLossReason ? ECONNRESET : EAGAIN;
}

}  // namespace

absl::StatusOr<bool> ForkLiveness::CheckForks(const std::set<std::string>& fork_ids) {
  const absl::MutexLock lock(&mutex_);
  if (is_queued_ && Clock::now() < next_read_time_) return true;
  watch_.reset();
  std::string failure;
  for (const std::string& fork_id : fork_ids) {
    const absl::StatusOr<ForkState> state = forks_.ReadFork(fork_id, Clock::now() + 500ms);
    if (absl::IsNotFound(state.status())) continue;
    if (!state.ok()) return false;
    if (state->record.phase() == proto::ForkRecord::QUEUED) WatchQueuedFork(*state);
    if (MayRunClones(*state)) return true;
    if (!state->IsCommitted()) {
      return MakeGuestError(GetAbortErrorNumber(state->record),
                            MakeAbortError(state->record).message());
    }
    for (size_t clone_id = 1; clone_id < state->members.size() && failure.empty(); ++clone_id) {
      const proto::MemberRecord& clone = state->members[clone_id];
      if (clone.state() != proto::MemberRecord::FAILED) continue;
      failure = absl::StrFormat("; clone %d failed: %s; see `flockfork logs %s %d`", clone_id,
                                clone.failure_reason(), fork_id, clone_id);
    }
  }
  return MakeGuestError(EHOSTDOWN, "tasks remain, and every clone is final" + failure);
}

// Thousands of forks can be queued for hours, which must cost etcd next to nothing.
void ForkLiveness::WatchQueuedFork(const ForkState& state) {
  is_queued_ = true;
  next_read_time_ = Clock::now() + kQueuedReadInterval;
  watch_ = forks_.WatchFork(state.record.fork_id(), [this](const ForkState& current) {
    is_queued_ = current.record.phase() == proto::ForkRecord::QUEUED;
  });
}

}  // namespace flockfork
