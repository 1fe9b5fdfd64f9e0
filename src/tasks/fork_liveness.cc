#include "tasks/fork_liveness.h"

#include <algorithm>

#include "base/status.h"
#include "cluster/guest_error.h"
#include "cluster/member/member_rules.h"
#include "proto/control.grpc.pb.h"
#include "rpc/channel_pool.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

// A watch does not report that etcd is unreachable.
constexpr Duration kQueuedReadInterval = 30s;
constexpr Duration kReadTimeout = 500ms;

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

// Clones end by themselves if the queue's host stays unreachable, although the queue may survive.
bool IsAbandoned(const ForkState& state) {
  if (state.record.is_killed()) return state.record.kill_cause() != proto::ForkRecord::KILL_REQUEST;
  if (!state.IsCommitted() || state.members.size() < 2) return false;
  const auto last_clone = std::ranges::max_element(state.members.begin() + 1, state.members.end(),
                                                   {}, &proto::MemberRecord::ended_unix_us);
  return last_clone->failure_reason() == kTaskQueueEndedReason;
}

TimePoint GetQueueDeadline(const proto::ForkRecord& record) {
  if (record.queue_timeout_ms() == 0) return TimePoint::max();
  return Clock::now() + std::chrono::milliseconds(record.queue_timeout_ms()) -
         std::chrono::microseconds(GetUnixMicroseconds() - record.created_unix_us());
}

}  // namespace

absl::StatusOr<bool> ForkLiveness::CheckForks(const std::set<std::string>& fork_ids) {
  const absl::MutexLock lock(&mutex_);
  if (is_queued_ && Clock::now() < next_read_time_) return true;
  watch_.reset();
  is_queued_ = false;
  absl::Status failure = MakeGuestError(EHOSTDOWN, kAllFinalMessage);
  for (const std::string& fork_id : fork_ids) {
    const absl::StatusOr<ForkState> state = ReadFork(fork_id);
    if (absl::IsNotFound(state.status())) continue;
    if (!state.ok()) return false;
    if (IsLaunching(state->record)) WatchQueuedFork(*state);
    if (MayRunClones(*state)) return true;
    failure = IsAbandoned(*state) && resets_if_abandoned_
                  ? MakeGuestError(ECONNRESET, "every host of the fork was lost")
                  : DescribeEnd(*state);
  }
  return failure;
}

absl::StatusOr<ForkState> ForkLiveness::ReadFork(const std::string& fork_id) {
  absl::StatusOr<ForkState> state = context_.forks.ReadFork(fork_id, Clock::now() + kReadTimeout);
  if (state.ok() && state->IsCommitted()) uncommitted_forks_.erase(fork_id);
  if (state.ok() && !state->IsCommitted()) uncommitted_forks_[fork_id] = state->record;
  const auto entry = uncommitted_forks_.find(fork_id);
  if (!absl::IsUnavailable(state.status()) || entry == uncommitted_forks_.end()) return state;

  proto::ForkRecord& record = entry->second;
  if (IsLaunching(record)) {
    proto::ReadLaunchFailureRequest request;
    request.set_fork_id(fork_id);
    grpc::ClientContext call;
    SetDeadline(call, Clock::now() + kReadTimeout);
    proto::LaunchFailure failure;
    proto::Control::Stub stub(context_.channels.GetChannel(record.parent_host()));
    if (!stub.ReadLaunchFailure(&call, request, &failure).ok()) return state;
    record.set_phase(proto::ForkRecord::ABORTED);
    record.set_abort_reason(failure.abort_reason());
  }
  return ForkState{.record = record};
}

// Thousands of forks can be queued for hours, which must cost etcd next to nothing.
void ForkLiveness::WatchQueuedFork(const ForkState& state) {
  is_queued_ = true;
  next_read_time_ = std::min(Clock::now() + kQueuedReadInterval, GetQueueDeadline(state.record));
  watch_ = context_.forks.WatchFork(state.record.fork_id(), [this](const ForkState& current) {
    is_queued_ = current.record_revision != 0 && IsLaunching(current.record);
  });
}

}  // namespace flockfork
