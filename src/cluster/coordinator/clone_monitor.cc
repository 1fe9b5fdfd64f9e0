#include "cluster/coordinator/clone_monitor.h"

#include <algorithm>

#include "base/status.h"
#include "cluster/control/state_update.h"
#include "config/daemon_config.h"
#include "store/host_directory.h"
#include "store/host_registry.h"

namespace flockfork {
namespace {

constexpr Duration kCallInterval = 1s;
constexpr Duration kFirstCallWait = 1s;
constexpr Duration kForwardedCallWait = 100ms;
// A host without a lease is lost once it has been silent for this multiple of the median answer
// latency, so that an overloaded pool does not restart healthy clones.
constexpr int kSilencePerLatency = 4;
constexpr Duration kMinSilenceTimeout = 1s;
// A new etcd leader restarts every lease, so for a time a lease says nothing about its host. This
// multiple of the silence timeout then decides alone.
constexpr int kSilenceFactorAfterElection = 3;
// A host that has a lease or answers, but not both, is given up after this time. The exception is
// a released clone on a silent host with a lease, which needs no coordinator to finish.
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

std::vector<CloneMonitor::LostAttempt> CloneMonitor::CheckClones(const ForkState& state) {
  client_.Poll(Clock::now());
  const std::vector<uint32_t> first_call_ids = StartDueCalls(state);
  initial_silences_.clear();
  const auto is_pending = [this](uint32_t id) { return observations_[id].is_call_pending; };
  const auto wait_for_first_calls = [&](TimePoint deadline) {
    while (std::ranges::any_of(first_call_ids, is_pending) && Clock::now() < deadline) {
      client_.Poll(deadline);
    }
  };
  const TimePoint start_time = Clock::now();
  wait_for_first_calls(start_time + kForwardedCallWait);
  for (const uint32_t clone_id : first_call_ids) observations_[clone_id].call->CallDirectly();
  wait_for_first_calls(start_time + kFirstCallWait);

  const Duration silence_timeout = GetSilenceTimeout();
  std::vector<LostAttempt> lost_attempts;
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state.members[clone_id];
    if (clone.has_exited()) continue;
    if (IsFenced(state.record, clone, clone.attempt()) &&
        !GetObservation(state, clone_id).is_released) {
      lost_attempts.push_back({clone_id, {kKilledReason}});
    } else if (const auto cause = FindLossCause(state, clone_id, silence_timeout)) {
      lost_attempts.push_back(
          {clone_id, {absl::StrFormat("host %s lost: %s", clone.host().name(), *cause)}});
    }
  }
  return lost_attempts;
}

CloneMonitor::Observation& CloneMonitor::GetObservation(const ForkState& state, uint32_t clone_id) {
  Observation& observation = observations_[clone_id];
  const uint32_t attempt = state.members[clone_id].attempt();
  if (observation.attempt == attempt) return observation;
  observation = {.attempt = attempt};
  const auto silence = initial_silences_.find(state.members[clone_id].host().name());
  if (silence != initial_silences_.end()) observation.silent_since = silence->second;
  return observation;
}

std::vector<uint32_t> CloneMonitor::StartDueCalls(const ForkState& state) {
  const int64_t urgent_revision = FindUrgentRevision(state);
  const std::string serialized_record = state.record.SerializeAsString();
  const auto make_state_update = [&](int64_t known_revision) {
    proto::ForkStateUpdate update = EncodeStateUpdate(state, serialized_record, known_revision);
    update.set_has_lease(context_.registry.HasLease());
    return update;
  };
  const auto make_shared_request = [&] {
    proto::ReleaseCloneRequest request;
    request.set_clone_count(state.members.size() - 1);
    *request.mutable_state_update() = make_state_update(/*known_revision=*/0);
    return request;
  };
  const auto make_tree = [this] {
    return CallTree(client_, context_.config.min_tree_clone_count,
                    Clock::now() + kSuspicionTimeout);
  };
  CallTree first_calls = make_tree();
  std::vector<uint32_t> first_call_ids;
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state.members[clone_id];
    if (clone.has_exited() || !clone.has_host()) continue;
    const Observation& observation = GetObservation(state, clone_id);
    const bool is_due = observation.is_released
                            ? Clock::now() >= observation.next_call_time ||
                                  observation.forwarded_revision < urgent_revision
                            : !IsFenced(state.record, clone, clone.attempt());
    if (!is_due || observation.is_call_pending) continue;
    if (observation.is_released) {
      proto::HeartbeatRequest request;
      request.mutable_clone()->set_member_id(clone_id);
      request.mutable_clone()->set_attempt(observation.attempt);
      *request.mutable_state_update() = make_state_update(observation.forwarded_revision);
      client_.StartCall(clone.host(), &ControlClient::Stub::AsyncSendHeartbeat, request,
                        Clock::now() + kSuspicionTimeout, TrackCall(state, clone_id));
      continue;
    }
    if (!observation.silent_since) {
      first_call_ids.push_back(clone_id);
      AddCall(first_calls, state, clone_id);
      continue;
    }
    // Alone and thus direct, because silence has to be the host's own.
    CallTree repeated_call = make_tree();
    AddCall(repeated_call, state, clone_id);
    repeated_call.Start(make_shared_request());
  }
  if (!first_call_ids.empty()) first_calls.Start(make_shared_request());
  return first_call_ids;
}

void CloneMonitor::AddCall(CallTree& tree, const ForkState& state, uint32_t clone_id) {
  proto::ReleaseCloneRequest request;
  request.set_clone_id(clone_id);
  request.set_attempt(state.members[clone_id].attempt());
  request.set_assignment_revision(
      std::max(state.record_revision, state.member_revisions[clone_id]));
  observations_[clone_id].call = tree.AddCall(state.members[clone_id].host(), kReleaseClone,
                                              request, TrackCall(state, clone_id));
}

ControlClient::Callback<proto::EmptyReply> CloneMonitor::TrackCall(const ForkState& state,
                                                                   uint32_t clone_id) {
  const TimePoint start_time = Clock::now();
  Observation& observation = observations_[clone_id];
  observation.is_call_pending = true;
  observation.next_call_time = start_time + kCallInterval;
  if (!observation.silent_since) observation.silent_since = start_time;

  return [this, &observation, start_time, attempt = observation.attempt, revision = state.revision](
             const absl::Status& status, const proto::EmptyReply&) {
    if (observation.attempt != attempt) return;
    observation.is_call_pending = false;
    if (absl::IsNotFound(status)) observation.refusal = std::string(status.message());
    if (!status.ok()) return;
    if (!std::exchange(observation.is_released, true) && attempt == 1) {
      last_initial_release_time_ = Clock::now();
    }
    observation.forwarded_revision = revision;
    observation.answer_latency = Clock::now() - start_time;
    observation.silent_since.reset();
  };
}

Duration CloneMonitor::GetSilenceTimeout() const {
  std::vector<Duration> latencies{Duration::zero()};
  for (const auto& [clone_id, observation] : observations_) {
    // The next call is overdue for a clone that has exited.
    if (observation.is_released && Clock::now() < observation.next_call_time + kSuspicionTimeout) {
      latencies.push_back(observation.answer_latency);
    }
  }
  const auto median = latencies.begin() + std::ssize(latencies) / 2;
  std::ranges::nth_element(latencies, median);
  return std::clamp(kSilencePerLatency * *median, kMinSilenceTimeout, kSuspicionTimeout);
}

std::optional<std::string> CloneMonitor::FindLossCause(const ForkState& state, uint32_t clone_id,
                                                       Duration silence_timeout) {
  if (!state.members[clone_id].has_host()) return std::nullopt;
  Observation& observation = GetObservation(state, clone_id);
  if (observation.refusal) return observation.refusal;

  const TimePoint now = Clock::now();
  const TimePoint silent_since = observation.silent_since.value_or(now);
  if (IsMemberHostDown(context_.hosts, state, clone_id)) {
    if (!observation.unleased_since) observation.unleased_since = now;
    if (now - silent_since >= silence_timeout ||
        now - *observation.unleased_since >= kSuspicionTimeout) {
      return "its lease expired";
    }
    return std::nullopt;
  }
  observation.unleased_since.reset();
  const bool is_lease_in_doubt =
      context_.registry.GetLastElectionTime() > silent_since - kCallInterval;
  if ((is_lease_in_doubt && now - silent_since >= kSilenceFactorAfterElection * silence_timeout) ||
      (!observation.is_released && now - silent_since >= kSuspicionTimeout)) {
    return "it does not answer";
  }
  return std::nullopt;
}

bool IsMemberHostDown(HostDirectory& hosts, const ForkState& state, uint32_t member_id) {
  // Barriers rewrite the member key often, but only a restart changes its host.
  const proto::MemberRecord& member = state.members[member_id];
  return hosts.IsKnownDown(member.host(), member.attempt() == 1
                                              ? state.record_revision
                                              : state.member_revisions[member_id]);
}

}  // namespace flockfork
