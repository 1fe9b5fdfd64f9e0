#include "store/fork_state.h"

#include <algorithm>

namespace flockfork {

bool ForkState::IsCommitted() const {
  return record.phase() == proto::ForkRecord::COMMITTED ||
         record.phase() == proto::ForkRecord::FINISHED;
}

bool ForkState::HasEnded() const {
  return is_removed || record.phase() == proto::ForkRecord::ABORTED ||
         record.phase() == proto::ForkRecord::FINISHED;
}

size_t ForkState::CountClones(proto::MemberRecord::State state) const {
  if (members.empty()) return 0;
  return std::count_if(
      members.begin() + 1, members.end(),
      [state](const proto::MemberRecord& clone) { return clone.state() == state; });
}

bool ForkState::AwaitsOwner() const {
  return record.task_outcome() == proto::ForkRecord::AWAITING_OWNER ||
         (record.task_outcome() == proto::ForkRecord::TASKS_FINISHED &&
          CountClones(proto::MemberRecord::FAILED) > 0);
}

proto::ForkSummary::State ForkState::GetOverallState() const {
  const bool is_aborted = record.phase() == proto::ForkRecord::ABORTED;
  if (AwaitsOwner()) return proto::ForkSummary::RUNNING;
  if (!is_aborted && (!IsCommitted() || CountClones(proto::MemberRecord::RUNNING) > 0)) {
    return proto::ForkSummary::RUNNING;
  }
  const bool has_succeeded = !is_aborted && !IsTaskOutcomeFinal(record)
                                 ? CountClones(proto::MemberRecord::FAILED) == 0
                                 : record.task_outcome() == proto::ForkRecord::TASKS_COMPLETE;
  if (has_succeeded) return proto::ForkSummary::SUCCEEDED;
  const bool is_outcome_lost =
      IsTaskOutcomeFinal(record)
          ? record.task_outcome() == proto::ForkRecord::OUTCOME_LOST
          : std::ranges::any_of(members, &proto::MemberRecord::is_task_outcome_unconfirmed);
  return is_outcome_lost ? proto::ForkSummary::UNKNOWN : proto::ForkSummary::FAILED;
}

std::optional<uint32_t> FindRunningClone(const ForkState& state) {
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    if (state.members[clone_id].state() == proto::MemberRecord::RUNNING) return clone_id;
  }
  return std::nullopt;
}

bool IsLaunching(const proto::ForkRecord& record) {
  return record.phase() == proto::ForkRecord::PREPARING ||
         record.phase() == proto::ForkRecord::QUEUED;
}

bool IsTaskOutcomePending(const proto::ForkRecord& record) {
  return record.task_outcome() == proto::ForkRecord::AWAITING_OWNER ||
         record.task_outcome() == proto::ForkRecord::TASKS_FINISHED;
}

bool IsTaskOutcomeFinal(const proto::ForkRecord& record) {
  return record.task_outcome() != proto::ForkRecord::NO_TASK_OUTCOME &&
         !IsTaskOutcomePending(record);
}

bool MayLackTaskOutcome(const proto::ForkRecord& record) {
  return record.has_task_queue_host() && !record.stdout_is_result() &&
         record.task_outcome() == proto::ForkRecord::NO_TASK_OUTCOME &&
         (!record.is_killed() || record.kill_cause() == proto::ForkRecord::ABANDONED);
}

bool AbandonTaskOutcome(proto::ForkRecord& record) {
  if (!IsTaskOutcomePending(record)) return false;
  record.set_task_outcome(record.task_outcome() == proto::ForkRecord::AWAITING_OWNER
                              ? proto::ForkRecord::OWNER_FAILED
                              : proto::ForkRecord::NO_TASK_OUTCOME);
  return true;
}

absl::Status MakeAbortError(const proto::ForkRecord& record) {
  return absl::CancelledError("the fork was aborted: " + record.abort_reason());
}

ForkState MakeInitialState(const proto::ForkRecord& record, int64_t revision) {
  ForkState state{
      .record = record, .record_revision = revision, .has_coordinator = true, .revision = revision};
  const auto add_member = [&state](const proto::HostReference& host) {
    proto::MemberRecord& member = state.members.emplace_back();
    member.set_attempt(1);
    *member.mutable_host() = host;
  };
  add_member(record.parent_host());
  if (!record.stored_image_id().empty()) {
    state.members.back().set_state(proto::MemberRecord::SUCCEEDED);
    state.members.back().set_is_handle_released(true);
  }
  std::ranges::for_each(record.clone_hosts(), add_member);
  state.member_revisions.resize(state.members.size());
  return state;
}

}  // namespace flockfork
