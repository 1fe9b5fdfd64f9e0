#include "cluster/member/member_barrier.h"

#include <absl/cleanup/cleanup.h>

#include "base/status.h"
#include "cluster/guest_error.h"
#include "store/etcd/etcd_requests.h"
#include "store/schema.h"

namespace flockfork {
namespace {

// Even a call with timeout 0 can be the last arrival, so these steps get time of their own.
constexpr Duration kStoreCallTimeout = 1s;
constexpr Duration kMinArrivalTimeout = 200ms;

absl::Status DescribeWait(const absl::Status& status, uint64_t barrier_number,
                          uint32_t absent_member_id) {
  if (!absl::IsDeadlineExceeded(status)) return status;
  return AddContext(
      status, absl::StrFormat("barrier %d waits for member %d", barrier_number, absent_member_id));
}

}  // namespace

absl::Status MemberBarrier::WaitBarrier(WaitLimit limit, const Call& call) {
  if (identity_.is_elastic) {
    return MakeGuestError(
        EINVAL, "a fork with FF_FORK_ELASTIC has no barriers, because its clone list can grow");
  }
  {
    const absl::MutexLock lock(&barrier_mutex_);
    const auto is_idle = [this]() ABSL_SHARED_LOCKS_REQUIRED(barrier_mutex_) {
      return active_limit_ == nullptr;
    };
    // A timeout behind a call that the guest has given up would leave that call's arrival.
    while (active_limit_ != nullptr && active_limit_->is_abandoned() && !limit.is_abandoned()) {
      barrier_call_ended_.WaitUntil(barrier_mutex_, WaitLimit().GetNextCheckTime());
    }
    FF_RETURN_IF_ERROR(limit.WaitUntil(barrier_call_ended_, barrier_mutex_, is_idle));
    active_limit_ = &limit;
  }
  const absl::Cleanup end_call = [this] {
    const absl::MutexLock lock(&barrier_mutex_);
    active_limit_ = nullptr;
    barrier_call_ended_.NotifyAll();
  };

  view_->RequestWatch();
  const uint64_t number = next_barrier_number_;
  BarrierState barrier{BarrierState::kWaiting, identity_.member_id};
  const auto is_decided = [&](const ForkState& current) {
    barrier = GetBarrierState(current.members, number);
    return barrier.kind != BarrierState::kWaiting && IsSnapshot(current);
  };
  if (limit.is_abandoned()) return limit.CheckLimit();
  if (call.propose_arrival) {
    FF_RETURN_IF_ERROR(WaitForAnnouncements(number, limit, call.is_poll));
    FF_RETURN_IF_ERROR(call.propose_arrival());
    if (std::exchange(last_arrival_number_, number) != number) {
      limit.deadline = std::max(limit.deadline, Clock::now() + kMinArrivalTimeout);
    }
  }
  absl::Status status = RecordStep(Step::kArrival, number, limit);
  if (status.ok()) status = view_->WaitForState(is_decided, limit).status();
  if (absl::IsCancelled(status) || (absl::IsDeadlineExceeded(status) && !call.is_poll)) {
    FF_ASSIGN_OR_RETURN(barrier, WithdrawArrival(number));
    if (barrier.kind != BarrierState::kWaiting) status = absl::OkStatus();
  }
  FF_RETURN_IF_ERROR(DescribeWait(status, number, barrier.absent_member_id));
  if (barrier.kind == BarrierState::kBroken) {
    return MakeGuestError(EHOSTDOWN,
                          absl::StrFormat("member %d reached a final state before barrier %d",
                                          barrier.absent_member_id, number));
  }
  FF_RETURN_IF_ERROR(call.send_reply());
  ++next_barrier_number_;
  return absl::OkStatus();
}

absl::Status MemberBarrier::WaitForAnnouncements(uint64_t barrier_number, const WaitLimit& limit,
                                                 bool is_poll) {
  std::optional<uint32_t> absent_member_id;
  const auto is_announced = [&](const ForkState& state) {
    absent_member_id = FindUnannouncedMember(state.members, barrier_number, identity_.member_id);
    return state.IsCommitted() && !absent_member_id;
  };
  // Skipped by the last member, whose arrival follows at once.
  if (is_announced(*view_->GetState())) return absl::OkStatus();
  FF_RETURN_IF_ERROR(RecordStep(Step::kAnnouncement, barrier_number, limit));
  const absl::Status status = view_->WaitForState(is_announced, limit).status();
  if (absl::IsDeadlineExceeded(status) && !is_poll) {  // The view lags behind the store.
    const auto fresh = forks_.ReadFork(identity_.fork_id, Clock::now() + kStoreCallTimeout);
    if (fresh.ok() && is_announced(*fresh)) return absl::OkStatus();
  }
  return DescribeWait(status, barrier_number, absent_member_id.value_or(kParentId));
}

absl::Status MemberBarrier::RecordStep(Step step, uint64_t barrier_number, const WaitLimit& limit) {
  const auto is_recorded = [&](const proto::MemberRecord& member) {
    return barrier_number <=
           (step == Step::kArrival ? member.barrier_count() : member.announced_barrier_count());
  };
  const SharedForkState known = view_->GetState();
  if (known->IsCommitted() && known->members[identity_.member_id].attempt() == identity_.attempt &&
      is_recorded(known->members[identity_.member_id])) {
    return absl::OkStatus();
  }
  const auto record_step = [&](const proto::ForkRecord&,
                               proto::MemberRecord& member) -> absl::StatusOr<bool> {
    if (member.attempt() != identity_.attempt) {
      return MakeGuestError(ESTALE, "this attempt is superseded");
    }
    if (IsFinal(member) || is_recorded(member)) return false;
    member.set_announced_barrier_count(barrier_number);
    if (step == Step::kArrival) member.set_barrier_count(barrier_number);
    return true;
  };
  while (true) {
    const auto state =
        forks_.UpdateKnownMember(identity_.fork_id, *view_->GetState(), identity_.member_id,
                                 record_step, Clock::now() + kStoreCallTimeout);
    if (state.ok()) view_->ApplyMembers(*state);
    if (!absl::IsUnavailable(state.status())) return state.status();
    FF_RETURN_IF_ERROR(AddContext(limit.CheckLimit(), state.status().message()));
  }
}

absl::StatusOr<BarrierState> MemberBarrier::WithdrawArrival(uint64_t barrier_number) {
  const uint32_t member_id = identity_.member_id;
  const auto try_withdrawal = [&]() -> absl::StatusOr<BarrierState> {
    FF_ASSIGN_OR_RETURN(ForkState state, forks_.ReadFork(identity_.fork_id, GetStoreDeadline()));
    view_->ApplyMembers(state);
    const BarrierState barrier = GetBarrierState(state.members, barrier_number);
    proto::MemberRecord& member = state.members[member_id];
    if (barrier.kind != BarrierState::kWaiting || member.attempt() != identity_.attempt)
      return barrier;
    // Written even without an arrival, so that a delayed write of one fails.
    member.set_barrier_count(barrier_number - 1);
    const etcd::Comparison is_still_absent =
        RequireRevision(GetMemberKey(identity_.fork_id, barrier.absent_member_id),
                        state.member_revisions[barrier.absent_member_id]);
    FF_ASSIGN_OR_RETURN(
        state.member_revisions[member_id],
        forks_.WriteMember(identity_.fork_id, member_id, member, state.member_revisions[member_id],
                           /*record_revision=*/0, GetStoreDeadline(), is_still_absent));
    view_->ApplyMembers(state);
    return barrier;
  };
  while (true) {
    absl::StatusOr<BarrierState> barrier = try_withdrawal();
    if (!absl::IsAborted(barrier.status()) && !absl::IsUnavailable(barrier.status()))
      return barrier;
  }
}

}  // namespace flockfork
