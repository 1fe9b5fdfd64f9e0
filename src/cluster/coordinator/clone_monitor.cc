#include "cluster/coordinator/clone_monitor.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "cluster/control/state_update.h"

namespace flockfork {
namespace {

constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kReleaseWaitTimeout = 1s;
constexpr Duration kForwarderTimeout = 100ms;
// A host without a lease is lost once a call has been unanswered for this multiple of the median
// response latency, so that an overloaded pool does not restart healthy clones.
constexpr int kResponseTimeoutPerLatency = 4;
constexpr Duration kMinResponseTimeout = 1s;
// A new etcd leader restarts every lease, so for a time a lease says nothing about its host. This
// multiple of the response timeout then decides alone.
constexpr int kTimeoutFactorAfterElection = 3;
// A host that has a lease or answers, but not both, is lost after this time. The exception is a
// possibly released clone on an unresponsive host with a lease, which needs no coordinator to
// finish.
constexpr Duration kSuspicionTimeout = 10s;

// Returns the revision of the last change that hosts need at once: a kill, a new memory server, or
// a restarted clone, with which its siblings exchange pages.
int64_t FindUrgentRevision(const ForkState& state) {
  int64_t revision = state.record_revision;
  for (size_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state.members[clone_id];
    if (clone.attempt() > 1 && !IsFinal(clone)) {
      revision = std::max(revision, state.member_revisions[clone_id]);
    }
  }
  return std::min(revision, state.revision);
}

}  // namespace

std::vector<CloneMonitor::LostAttempt> CloneMonitor::CheckClones(const ForkState& state,
                                                                 TimePoint now) {
  if (now >= bypass_time_) {
    io_.BypassForwarders();
    bypass_time_ = TimePoint::max();
  }
  ReleaseClones(state, now);
  SendHeartbeats(state, now);
  earlier_calls_.clear();

  const Duration response_timeout = GetResponseTimeout(now);
  std::vector<LostAttempt> lost_attempts;
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state.members[clone_id];
    Observation& observation = GetObservation(state, clone_id);
    if (clone.has_exited() || observation.IsReleasing(now)) continue;
    if (IsFenced(state.record, clone, clone.attempt()) &&
        !MayBeRunning(state, clone_id, observation)) {
      lost_attempts.push_back({clone_id, {kKilledReason}});
    } else if (clone.has_host()) {
      const HostStatus host_status = GetMemberHostStatus(io_, state, clone_id);
      if (const auto cause = FindLossCause(observation, host_status, response_timeout, now)) {
        lost_attempts.push_back(
            {clone_id,
             {.failure_reason = DescribeHostLoss(clone.host(), *cause),
              .is_preempted = state.record.is_elastic() || host_status == HostStatus::kShutDown,
              .has_never_run = observation.refusal && !observation.is_released}});
      }
    }
  }
  has_checked_clones_ = true;
  return lost_attempts;
}

// Only its host knows whether an inherited attempt has exited and still commits its output.
bool CloneMonitor::MayBeRunning(const ForkState& state, uint32_t clone_id,
                                const Observation& observation) {
  return observation.is_released || (observation.is_inherited && SparesExitedClones(state.record) &&
                                     !IsFinal(state.members[clone_id]));
}

bool CloneMonitor::IsReleasing(TimePoint now) const {
  return std::ranges::any_of(observations_,
                             [now](const auto& entry) { return entry.second.IsReleasing(now); });
}

CloneMonitor::Observation& CloneMonitor::GetObservation(const ForkState& state, uint32_t clone_id) {
  Observation& observation = observations_[clone_id];
  const uint32_t attempt = state.members[clone_id].attempt();
  if (observation.attempt == attempt) return observation;
  observation = {.attempt = attempt,
                 .is_inherited = !has_checked_clones_ && state.record.epoch() > 1 &&
                                 state.members[clone_id].has_host()};
  // Its host has recorded the exit, and sets has_exited once no nested fork needs the clone's
  // pages.
  observation.is_released = IsFinal(state.members[clone_id]) && state.members[clone_id].has_usage();
  const auto call = earlier_calls_.find(state.members[clone_id].host().name());
  if (call != earlier_calls_.end()) observation.unanswered_since = call->second;
  return observation;
}

CloneMonitor::Observation* CloneMonitor::FindCallableClone(const ForkState& state,
                                                           uint32_t clone_id, TimePoint now) {
  const proto::MemberRecord& clone = state.members[clone_id];
  if (clone.has_exited() || !clone.has_host()) return nullptr;
  Observation& observation = GetObservation(state, clone_id);
  return observation.is_call_pending || now < observation.retry_time ? nullptr : &observation;
}

void CloneMonitor::ReleaseClones(const ForkState& state, TimePoint now) {
  std::vector<CoordinatorIo::ReleaseCall> first_calls;
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state.members[clone_id];
    Observation* const observation = FindCallableClone(state, clone_id, now);
    if (observation == nullptr || observation->is_released ||
        IsFenced(state.record, clone, clone.attempt())) {
      continue;
    }
    const bool is_first_call = !observation->unanswered_since;
    CoordinatorIo::ReleaseCall call{.host = clone.host(),
                                    .on_finish = TrackCall(*observation, state.revision, now)};
    call.request.set_clone_id(clone_id);
    call.request.set_attempt(clone.attempt());
    call.request.set_assignment_revision(
        std::max(state.record_revision, state.member_revisions[clone_id]));
    if (is_first_call) {
      observation->release_wait_deadline = now + kReleaseWaitTimeout;
      first_calls.push_back(std::move(call));
    } else {
      // Alone and thus direct, so that a missing response is never the fault of a forwarder.
      StartReleaseCalls(state, {std::move(call)}, now);
    }
  }
  if (first_calls.empty()) return;
  StartReleaseCalls(state, std::move(first_calls), now);
  bypass_time_ = std::min(bypass_time_, now + kForwarderTimeout);
}

void CloneMonitor::StartReleaseCalls(const ForkState& state,
                                     std::vector<CoordinatorIo::ReleaseCall> calls, TimePoint now) {
  proto::ReleaseCloneRequest shared_request;
  shared_request.set_clone_count(state.members.size() - 1);
  shared_request.set_is_elastic(state.record.is_elastic());
  *shared_request.mutable_state_update() = MakeStateUpdate(state, /*known_revision=*/0);
  io_.ReleaseClones(shared_request, std::move(calls), now + kSuspicionTimeout);
}

void CloneMonitor::SendHeartbeats(const ForkState& state, TimePoint now) {
  const int64_t urgent_revision = FindUrgentRevision(state);
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    Observation* const observation = FindCallableClone(state, clone_id, now);
    if (observation == nullptr || !MayBeRunning(state, clone_id, *observation) ||
        (now < observation->last_call_time + kHeartbeatInterval &&
         observation->acknowledged_revision >= urgent_revision)) {
      continue;
    }
    proto::HeartbeatRequest request;
    request.mutable_clone()->set_member_id(clone_id);
    request.mutable_clone()->set_attempt(observation->attempt);
    *request.mutable_state_update() = MakeStateUpdate(state, observation->acknowledged_revision);
    io_.SendHeartbeat(state.members[clone_id].host(), std::move(request), now + kSuspicionTimeout,
                      TrackCall(*observation, state.revision, now));
  }
}

proto::ForkStateUpdate CloneMonitor::MakeStateUpdate(const ForkState& state,
                                                     int64_t known_revision) {
  if (std::exchange(serialized_record_revision_, state.record_revision) != state.record_revision) {
    serialized_record_ = state.record.SerializeAsString();
  }
  proto::ForkStateUpdate update = EncodeStateUpdate(state, serialized_record_, known_revision);
  update.set_has_lease(io_.HasLease());
  return update;
}

CoordinatorIo::StatusCallback CloneMonitor::TrackCall(Observation& observation, int64_t revision,
                                                      TimePoint start_time) {
  observation.is_call_pending = true;
  observation.last_call_time = start_time;
  if (!observation.unanswered_since) observation.unanswered_since = start_time;
  return [this, &observation, attempt = observation.attempt, revision](const absl::Status& status,
                                                                       TimePoint now) {
    if (observation.attempt != attempt) return;
    observation.is_call_pending = false;
    observation.release_wait_deadline = {};
    if (!status.ok()) {
      if (absl::IsNotFound(status)) observation.refusal = std::string(status.message());
      observation.retry_time = observation.last_call_time + kCoordinatorPollInterval;
      return;
    }
    if (!std::exchange(observation.is_released, true) && attempt == 1) {
      last_initial_release_time_ = now;
    }
    observation.acknowledged_revision = revision;
    observation.response_latency = now - observation.last_call_time;
    observation.unanswered_since.reset();
  };
}

Duration CloneMonitor::GetResponseTimeout(TimePoint now) const {
  std::vector<Duration> latencies{Duration::zero()};
  for (const auto& [clone_id, observation] : observations_) {
    // The next call is overdue for a clone that has exited.
    if (observation.is_released &&
        now < observation.last_call_time + kHeartbeatInterval + kSuspicionTimeout) {
      latencies.push_back(observation.response_latency);
    }
  }
  const auto median = latencies.begin() + std::ssize(latencies) / 2;
  std::ranges::nth_element(latencies, median);
  return std::clamp(kResponseTimeoutPerLatency * *median, kMinResponseTimeout, kSuspicionTimeout);
}

std::optional<std::string> CloneMonitor::FindLossCause(Observation& observation,
                                                       HostStatus host_status,
                                                       Duration response_timeout,
                                                       TimePoint now) const {
  if (HasDaemonExited(host_status)) return DescribeHostStatus(host_status);
  if (observation.refusal) return observation.refusal;

  const TimePoint unanswered_since = observation.unanswered_since.value_or(now);
  const Duration unanswered_duration = now - unanswered_since;
  if (host_status == HostStatus::kLeaseExpired) {
    if (!observation.unleased_since) observation.unleased_since = now;
    if (unanswered_duration >= response_timeout ||
        now - *observation.unleased_since >= kSuspicionTimeout) {
      return DescribeHostStatus(host_status);
    }
    return std::nullopt;
  }
  observation.unleased_since.reset();
  const bool may_lease_be_extended =
      io_.GetLastElectionTime() > unanswered_since - kHeartbeatInterval;
  if ((may_lease_be_extended &&
       unanswered_duration >= kTimeoutFactorAfterElection * response_timeout) ||
      (!observation.is_released && !observation.is_inherited &&
       unanswered_duration >= kSuspicionTimeout)) {
    return "it does not answer";
  }
  return std::nullopt;
}

HostStatus GetMemberHostStatus(CoordinatorIo& io, const ForkState& state, uint32_t member_id) {
  // Barriers rewrite the member key often, but only a restart changes its host.
  const proto::MemberRecord& member = state.members[member_id];
  return io.GetHostStatus(member.host(), member.attempt() == 1 ? state.record_revision
                                                               : state.member_revisions[member_id]);
}

std::string DescribeHostLoss(const proto::HostReference& host, const std::string& cause) {
  return absl::StrFormat("host %s lost: %s", host.name(), cause);
}

}  // namespace flockfork
