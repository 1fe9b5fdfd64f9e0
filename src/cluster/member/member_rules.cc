#include "cluster/member/member_rules.h"

#include "base/status.h"
#include "base/subprocess.h"
#include "cluster/guest_error.h"

namespace flockfork {

using proto::MemberRecord;

namespace {

// Bounds the size of a member record. Each crash rewrites it, and etcd keeps up to 60 s of writes.
constexpr int kMaxListedAttemptCount = 128;
constexpr int kMaxListedSuspensionCount = 32;

bool HasAttemptLeft(const proto::ForkRecord& fork, const MemberRecord& member,
                    const AttemptOutcome& outcome) {
  const auto& earlier_attempts = member.earlier_attempts();
  if (outcome.is_task_crash || outcome.is_suspension) return true;
  int64_t attempt_count = member.attempt();
  for (const proto::EarlierAttempt& earlier : earlier_attempts) {
    attempt_count -=
        earlier.is_task_crash() + earlier.is_suspension() + earlier.omitted_successor_count();
  }
  if (attempt_count >= guest_protocol::kMaxAttempts) return false;
  if (outcome.has_never_run || outcome.is_run_aborted) return true;
  if (fork.max_attempts() <= 1 && !fork.is_elastic()) return false;
  const auto preemption_count =
      std::ranges::count_if(earlier_attempts, [](const proto::EarlierAttempt& earlier) {
        return earlier.is_preempted() && !earlier.is_suspension();
      });
  return outcome.is_preempted || attempt_count - preemption_count < fork.max_attempts();
}

void AddEarlierAttempt(const AttemptOutcome& outcome, int64_t now_unix_us, MemberRecord& member) {
  member.set_is_suspended(outcome.is_suspension);
  if ((outcome.is_task_crash && member.earlier_attempts_size() >= kMaxListedAttemptCount) ||
      (outcome.is_suspension && member.earlier_attempts_size() >= kMaxListedSuspensionCount)) {
    proto::EarlierAttempt& last = *member.mutable_earlier_attempts()->rbegin();
    last.set_omitted_successor_count(last.omitted_successor_count() + 1);
    member.clear_usage();
    return;
  }
  proto::EarlierAttempt& earlier = *member.add_earlier_attempts();
  earlier.set_host_name(member.host().name());
  earlier.set_failure_reason(outcome.failure_reason);
  earlier.set_is_preempted(outcome.is_preempted || outcome.has_never_run || outcome.is_suspension);
  earlier.set_is_suspension(outcome.is_suspension);
  earlier.set_is_task_crash(outcome.is_task_crash);
  earlier.set_started_unix_us(member.started_unix_us());
  earlier.set_ended_unix_us(now_unix_us);
  earlier.set_allocated_usage(member.release_usage());
}

}  // namespace

bool IsFenced(const proto::ForkRecord& fork, const MemberRecord& member, uint32_t attempt) {
  return fork.is_killed() || HasAttemptEnded(member, attempt);
}

bool HasAttemptEnded(const MemberRecord& member, uint32_t attempt) {
  if (member.attempt() > attempt) return true;
  return member.attempt() == attempt &&
         (member.state() == MemberRecord::FAILED || member.has_exited());
}

void EndAttempt(const proto::ForkRecord& fork, const AttemptOutcome& outcome, int64_t now_unix_us,
                MemberRecord& member) {
  member.clear_is_frozen();
  if (IsFinal(member)) {
    member.set_has_exited(true);
    return;
  }
  const bool has_failed = !outcome.failure_reason.empty();
  if (has_failed && outcome.is_retriable && !fork.is_killed() &&
      HasAttemptLeft(fork, member, outcome)) {
    AddEarlierAttempt(outcome, now_unix_us, member);
    member.set_attempt(member.attempt() + 1);
    member.clear_host();
    member.clear_started_unix_us();
    member.clear_paging();
    return;
  }
  member.set_state(has_failed ? MemberRecord::FAILED : MemberRecord::SUCCEEDED);
  if (has_failed) {
    member.set_failure_reason(fork.is_killed() ? kKilledReason : outcome.failure_reason);
  }
  member.set_ended_unix_us(now_unix_us);
  member.set_has_exited(true);
}

bool MayFailFork(const ForkState& state, uint32_t member_id, const MemberRecord& member) {
  if (member_id == kParentId || !IsFinal(member)) return false;
  if (member_id < state.members.size() && IsFinal(state.members[member_id])) return false;
  return member.state() == MemberRecord::FAILED || state.CountClones(MemberRecord::FAILED) > 0;
}

absl::Status CheckCommitAllowed(const MemberRecord& member, uint32_t attempt) {
  if (member.attempt() != attempt) {
    return MakeGuestError(ESTALE, absl::StrFormat("attempt %d is superseded by attempt %d", attempt,
                                                  member.attempt()));
  }
  if (member.has_result()) {
    return MakeGuestError(EALREADY, "this clone ID has already committed its result");
  }
  if (IsFinal(member)) {
    return MakeGuestError(
        ESTALE, absl::StrFormat("attempt %d has ended: %s", attempt, member.failure_reason()));
  }
  return absl::OkStatus();
}

absl::Status AcceptResult(const proto::ResultRecord& result, int64_t now_unix_us,
                          MemberRecord& member) {
  FF_RETURN_IF_ERROR(CheckCommitAllowed(member, result.attempt()));
  *member.mutable_result() = result;
  member.set_state(MemberRecord::SUCCEEDED);
  member.set_ended_unix_us(now_unix_us);
  return absl::OkStatus();
}

BarrierState GetBarrierState(std::span<const MemberRecord> members, uint64_t barrier_number) {
  BarrierState state;
  for (uint32_t member_id = 0; member_id < members.size(); ++member_id) {
    if (members[member_id].barrier_count() >= barrier_number) continue;
    if (IsFinal(members[member_id])) return {BarrierState::kBroken, member_id};
    state = {BarrierState::kWaiting, member_id};
  }
  return state;
}

std::optional<uint32_t> FindUnannouncedMember(std::span<const MemberRecord> members,
                                              uint64_t barrier_number, uint32_t caller_id) {
  // An earlier attempt has arrived, so a timeout must withdraw that.
  if (caller_id < members.size() && members[caller_id].barrier_count() >= barrier_number)
    return std::nullopt;
  if (GetBarrierState(members, barrier_number).kind == BarrierState::kBroken) return std::nullopt;
  for (uint32_t member_id = 0; member_id < members.size(); ++member_id) {
    const MemberRecord& member = members[member_id];
    if (member_id != caller_id &&
        std::max(member.announced_barrier_count(), member.barrier_count()) < barrier_number) {
      return member_id;
    }
  }
  return std::nullopt;
}

std::string GetFailureReason(int wait_status) {
  return wait_status == 0 ? "" : DescribeWaitStatus(wait_status);
}

}  // namespace flockfork
