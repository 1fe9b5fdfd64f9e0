#include "cluster/coordinator/coordinator.h"

#include <algorithm>

#include "cluster/member/memory_servers.h"

namespace flockfork {
namespace {

// The parent cannot be restarted, so its host gets longer to regain its lease.
constexpr Duration kParentGracePeriod = 5s;
// Within this time, a warm host becomes a complete standby.
constexpr Duration kStoredSourceTimeout = 3s;

}  // namespace

TimePoint Coordinator::Poll(const ForkState& state, TimePoint now) {
  for (const auto& [clone_id, outcome] : monitor_.CheckClones(state, now)) {
    writer_.WriteAttemptEnd(state, clone_id, outcome, now);
  }
  CheckParent(state, now);
  if (state.record.kill_cause() == proto::ForkRecord::ABANDONED) FailUnplacedClones(state, now);
  restarts_.RecordRoundOutcome(state, now);
  growth_.UpdateDemand(state, now);
  if (growth_.HasTaskQueueEnded()) restarts_.CancelRestarts(state, kTaskQueueEndedReason, now);

  // Waiting for the writes above puts the clones that are lost together into one round.
  if (writer_.IsIdle(state, now)) {
    // A round applies the page group of `state` on this host, which would discard an unlisted copy.
    if (!standbys_.IsPreparingThisHost(state, now) && !growth_.IsRoundActive()) {
      restarts_.StartRoundIfDue(state, now);
      if (!restarts_.IsRoundActive()) growth_.StartRoundIfDue(state, now);
    }
    // A new record is sent to every host, which would compete with the releases.
    if (!monitor_.IsReleasing(now)) UpdateRecord(state, now);
  }
  occupancy_.PublishChanges(state, now);
  return std::min(now + kCoordinatorPollInterval, monitor_.GetBypassTime());
}

void Coordinator::CheckParent(const ForkState& state, TimePoint now) {
  const proto::MemberRecord& parent = state.members[kParentId];
  if (IsFinal(parent) || IsSameHost(parent.host(), options_.this_host)) return;
  const HostStatus status = GetMemberHostStatus(io_, state, kParentId);
  if (status == HostStatus::kUp) {
    parent_down_since_.reset();
    return;
  }
  if (!parent_down_since_) parent_down_since_ = now;
  if (now - *parent_down_since_ > kParentGracePeriod) {
    const std::string reason = DescribeHostLoss(parent.host(), DescribeHostStatus(status));
    writer_.WriteAttemptEnd(state, kParentId, {reason, /*is_retriable=*/false}, now);
  }
}

bool Coordinator::HasLostStoredSource(const ForkState& state, TimePoint now) {
  const auto is_source = [&](const proto::HostReference& server) {
    return HasCompleteCopy(state.record, server) &&
           (IsSameHost(server, options_.this_host) ||
            io_.GetHostStatus(server, state.record_revision) == HostStatus::kUp);
  };
  if (state.record.stored_image_id().empty() ||
      state.record.task_outcome() != proto::ForkRecord::NO_TASK_OUTCOME ||
      std::ranges::any_of(state.record.memory_servers(), is_source)) {
    source_down_since_.reset();
    return false;
  }
  if (!source_down_since_) source_down_since_ = now;
  return now - *source_down_since_ > kStoredSourceTimeout;
}

void Coordinator::FailUnplacedClones(const ForkState& state, TimePoint now) {
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    if (!state.members[clone_id].has_host() && !IsFinal(state.members[clone_id])) {
      writer_.WriteAttemptEnd(state, clone_id, {kKilledReason, /*is_retriable=*/false}, now);
    }
  }
}

void Coordinator::UpdateRecord(const ForkState& state, TimePoint now) {
  proto::ForkRecord record = state.record;
  const bool may_have_grown = state.record.is_elastic() && record.start_us() != 0;
  if (!may_have_grown && options_.call_time &&
      monitor_.GetLastInitialReleaseTime() > *options_.call_time) {
    record.set_start_us(ToMicroseconds(monitor_.GetLastInitialReleaseTime() - *options_.call_time));
  }
  const auto clones = std::span(state.members).subspan(1);
  if (std::ranges::all_of(clones, &proto::MemberRecord::has_exited)) {
    record.set_phase(proto::ForkRecord::FINISHED);
    record.set_finished_unix_us(io_.GetWallClockMicroseconds());
  } else if (!record.is_killed() && HasLostStoredSource(state, now)) {
    // Its job launches the image again, from another replica.
    record.set_is_killed(true);
    record.set_kill_cause(proto::ForkRecord::ABANDONED);
  } else if (!record.is_killed()) {
    standbys_.UpdateServerList(state, record, now);
    // A concurrent round would prefer the same host.
    if (!restarts_.IsRoundActive() && !growth_.IsRoundActive()) {
      standbys_.ContinueSearch(state, record, now);
    }
  }
  growth_.AppendClones(state, record, now);
  if (record.SerializeAsString() != state.record.SerializeAsString()) {
    writer_.WriteRecord(state, std::move(record));
  }
}

}  // namespace flockfork
