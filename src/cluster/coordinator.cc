#include "cluster/coordinator.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "cluster/clone_recruiter.h"
#include "config/daemon_config.h"
#include "metrics/metrics.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

using Stub = ControlClient::Stub;

constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kFirstReleaseTimeout = 1s;
// A host that has a lease or answers probes, but not both, is given up after this time.
constexpr Duration kSuspicionTimeout = 10s;
// The parent cannot be restarted, so its host gets longer to regain its lease.
constexpr Duration kParentGracePeriod = 5s;
constexpr Duration kRestartRoundTimeout = 3s;

}  // namespace

Coordinator::Coordinator(const ClusterContext& context, std::shared_ptr<const ForkImage> image,
                         ForkView& view, const proto::ForkRecord& record,
                         std::optional<TimePoint> call_time, std::function<void()> on_host_change)
    : context_(context),
      image_(std::move(image)),
      view_(view),
      fork_id_(record.fork_id()),
      epoch_(record.epoch()),
      call_time_(call_time),
      host_subscription_(context.hosts.Subscribe(std::move(on_host_change))),
      client_(context.channels, fork_id_, epoch_),
      servers_(context, *image_, client_) {}

void Coordinator::RunStep() {
  for (const auto part : {&Coordinator::CheckClones, &Coordinator::CheckParent,
                          &Coordinator::RestartClones, &Coordinator::UpdateRecord}) {
    if (!RefreshState()) return;
    (this->*part)();
  }
}

bool Coordinator::RefreshState() {
  state_ = view_.GetState();
  return !state_->is_removed && state_->record.phase() == proto::ForkRecord::COMMITTED &&
         state_->record.epoch() == epoch_;
}

Coordinator::Observation& Coordinator::GetObservation(uint32_t member_id) {
  Observation& observation = observations_[member_id];
  const uint32_t attempt = state_->members[member_id].attempt();
  if (observation.attempt != attempt) observation = {.attempt = attempt};
  return observation;
}

bool Coordinator::IsHostDown(uint32_t member_id) const {
  // Barriers rewrite the member key often, but only a restart changes its host.
  const proto::MemberRecord& member = state_->members[member_id];
  return context_.hosts.IsKnownDown(member.host(), member.attempt() == 1
                                                       ? state_->record_revision
                                                       : state_->member_revisions[member_id]);
}

// A lease can expire while its host is healthy, for example when etcd's leader stalls. So the
// release call, which is idempotent, also serves as a probe before an attempt is given up.
void Coordinator::CheckClones() {
  for (uint32_t clone_id = 1; clone_id < state_->members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state_->members[clone_id];
    if (clone.has_exited()) continue;
    Observation& observation = GetObservation(clone_id);
    const bool is_fenced = IsFenced(state_->record, clone, clone.attempt());
    if (is_fenced && !observation.is_released) {
      failed_probes_.emplace_back(clone_id, AttemptOutcome{kKilledReason});
    } else if (clone.has_host() && (!observation.is_released || IsHostDown(clone_id))) {
      ProbeClone(clone_id);
    } else {
      observation.suspect_since.reset();
    }
  }
  client_.Drain();
  for (const auto& [clone_id, outcome] : std::exchange(failed_probes_, {})) {
    EndAttemptOf(clone_id, outcome);
  }
}

void Coordinator::ProbeClone(uint32_t clone_id) {
  const proto::MemberRecord& clone = state_->members[clone_id];
  Observation& observation = GetObservation(clone_id);
  const Duration timeout = observation.is_released ? kProbeTimeout : kFirstReleaseTimeout;
  if (!observation.suspect_since) observation.suspect_since = Clock::now();

  proto::ReleaseCloneRequest request;
  request.set_clone_id(clone_id);
  request.set_attempt(clone.attempt());
  request.set_clone_count(state_->members.size() - 1);
  request.set_assignment_revision(
      std::max(state_->record_revision, state_->member_revisions[clone_id]));
  client_.StartCall(
      clone.host(), &Stub::AsyncReleaseClone, request, Clock::now() + timeout,
      [this, clone_id, &clone, &observation](const absl::Status& status, const proto::EmptyReply&) {
        if (status.ok() && !std::exchange(observation.is_released, true)) {
          if (clone.attempt() == 1) last_initial_release_time_ = Clock::now();
          observation.suspect_since.reset();
          return;
        }
        const bool is_overdue = Clock::now() - *observation.suspect_since > kSuspicionTimeout;
        if (absl::IsNotFound(status) || is_overdue || (!status.ok() && IsHostDown(clone_id))) {
          const std::string cause = absl::IsNotFound(status) ? std::string(status.message())
                                    : IsHostDown(clone_id)   ? "its lease expired"
                                                             : "it does not answer";
          failed_probes_.emplace_back(
              clone_id,
              AttemptOutcome{absl::StrFormat("host %s lost: %s", clone.host().name(), cause)});
        }
      });
}

void Coordinator::CheckParent() {
  const proto::MemberRecord& parent = state_->members[kParentId];
  Observation& observation = GetObservation(kParentId);
  if (IsFinal(parent) || IsSameHost(parent.host(), context_.this_host) || !IsHostDown(kParentId)) {
    observation.suspect_since.reset();
    return;
  }
  if (!observation.suspect_since) observation.suspect_since = Clock::now();
  if (Clock::now() - *observation.suspect_since > kParentGracePeriod) {
    EndAttemptOf(kParentId,
                 {absl::StrFormat("host %s lost", parent.host().name()), /*is_retriable=*/false});
  }
}

void Coordinator::RestartClones() {
  std::vector<uint32_t> clone_ids;
  PlacementRequest placement = MakePlacementRequest(*image_, state_->record);
  for (uint32_t clone_id = 1; clone_id < state_->members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state_->members[clone_id];
    if (clone.has_host() && !clone.has_exited())
      placement.excluded_hosts.insert(clone.host().name());
    if (clone.has_host() || IsFinal(clone) || state_->record.is_killed()) continue;
    clone_ids.push_back(clone_id);
    Observation& observation = GetObservation(clone_id);
    if (!observation.unplaced_since) {
      observation.unplaced_since = next_restart_time_ = Clock::now();
    }
    for (const auto& earlier : clone.earlier_attempts()) {
      placement.last_resort_hosts.insert(earlier.host_name());
    }
  }
  if (clone_ids.empty() || Clock::now() < next_restart_time_) return;

  CloneRecruiter recruiter(context_, {.fork_id = fork_id_,
                                      .epoch = epoch_,
                                      .clone_count = static_cast<uint32_t>(clone_ids.size()),
                                      .min_clone_count = 1,
                                      .memory_bytes = image_->spec.memory_bytes(),
                                      .placement = std::move(placement),
                                      .deadline = Clock::now() + kRestartRoundTimeout});
  const int64_t known_revision =
      std::max(state_->revision, std::ranges::max(state_->member_revisions));
  const auto hosts = recruiter.RestoreClones(*image_, GetPageGroup(*state_), known_revision);
  if (!RefreshState()) return;
  if (!hosts.ok()) {
    next_restart_time_ = Clock::now() + 250ms;
    for (const uint32_t clone_id : clone_ids) {
      const std::optional<TimePoint> unplaced_since = GetObservation(clone_id).unplaced_since;
      if (unplaced_since && Clock::now() - *unplaced_since > context_.config.restart_timeout) {
        EndAttemptOf(clone_id,
                     {absl::StrCat("no host could restart the clone: ", hosts.status().message()),
                      /*is_retriable=*/false});
      }
    }
    return;
  }

  for (size_t index = 0; index < hosts->size(); ++index) {
    const uint32_t clone_id = clone_ids[index];
    const proto::HostReference& host = (*hosts)[index];
    proto::MemberRecord clone = state_->members[clone_id];
    if (clone.has_host() || IsFinal(clone)) continue;
    *clone.mutable_host() = host;
    clone.set_started_unix_us(GetUnixMicroseconds());
    const absl::Status status = WriteMember(clone_id, clone);
    if (status.ok() || absl::IsUnavailable(status)) recruiter.KeepReservation(host);
    if (!status.ok()) break;
    GetMetrics().clone_restarts.Increment();
    spdlog::info("fork_id={} clone_id={} attempt={} restarts on host={}", fork_id_, clone_id,
                 clone.attempt(), host.name());
  }
  if (RefreshState()) CheckClones();
}

void Coordinator::EndAttemptOf(uint32_t member_id, const AttemptOutcome& outcome) {
  proto::MemberRecord member = state_->members[member_id];
  const uint32_t attempt = member.attempt();
  EndAttempt(state_->record, outcome, GetUnixMicroseconds(), member);
  if (WriteMember(member_id, member).ok()) {
    spdlog::warn("fork_id={} member_id={} attempt={} is fenced: {}", fork_id_, member_id, attempt,
                 outcome.failure_reason);
  }
}

// A failed write needs no handling: the next step finds the same difference, or a newer record.
absl::Status Coordinator::WriteMember(uint32_t member_id, const proto::MemberRecord& member) {
  ForkState written = *state_;
  written.members[member_id] = member;
  FF_ASSIGN_OR_RETURN(
      written.member_revisions[member_id],
      context_.forks.WriteMember(fork_id_, member_id, member, state_->member_revisions[member_id],
                                 state_->record_revision, GetStoreDeadline()));
  view_.ApplyMembers(written);
  return absl::OkStatus();
}

void Coordinator::UpdateRecord() {
  proto::ForkRecord record = state_->record;
  if (call_time_ && last_initial_release_time_ > *call_time_) {
    record.set_start_us(ToMicroseconds(last_initial_release_time_ - *call_time_));
  }
  const auto clones = std::span(state_->members).subspan(1);
  if (std::ranges::all_of(clones, &proto::MemberRecord::has_exited)) {
    record.set_phase(proto::ForkRecord::FINISHED);
    record.set_finished_unix_us(GetUnixMicroseconds());
  } else if (!record.is_killed()) {
    servers_.UpdateServers(*state_, record);
  }
  if (record.SerializeAsString() == state_->record.SerializeAsString()) return;

  const auto revision = context_.forks.WriteRecord(record, state_->record_revision, /*lease_id=*/0,
                                                   GetStoreDeadline());
  if (!revision.ok()) return;
  if (state_->record.start_us() == 0 && record.start_us() > 0) {
    GetMetrics().start_latency_seconds.Observe(static_cast<double>(record.start_us()) / 1e6);
  }
  view_
      .WaitForState([&](const ForkState& state) { return state.record_revision >= *revision; },
                    {.deadline = Clock::now() + 1s})
      .IgnoreError();
}

}  // namespace flockfork
