#include "cluster/coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "base/status.h"
#include "cluster/launch/clone_provisioner.h"
#include "config/daemon_config.h"
#include "metrics/metrics.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

// The parent cannot be restarted, so its host gets longer to regain its lease.
constexpr Duration kParentGracePeriod = 5s;
constexpr Duration kRestartRoundTimeout = 3s;
constexpr Duration kRestartRetryDelay = 250ms;
// A partition takes many clones at once, and etcd is then busy with their hosts' leases.
constexpr size_t kConcurrentWriteCount = 16;

}  // namespace

Coordinator::Coordinator(const ClusterContext& context, std::shared_ptr<const ForkImage> image,
                         ForkView& view, const proto::ForkRecord& record,
                         std::optional<TimePoint> call_time, HostSilences silences,
                         std::function<void()> on_host_change)
    : context_(context),
      image_(std::move(image)),
      view_(view),
      fork_id_(record.fork_id()),
      epoch_(record.epoch()),
      call_time_(call_time),
      host_subscription_(context.hosts.Subscribe(std::move(on_host_change))),
      monitor_(context, fork_id_, epoch_, std::move(silences)),
      servers_(context, *image_, fork_id_, epoch_) {}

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

void Coordinator::CheckClones() {
  const std::vector<CloneMonitor::LostAttempt> lost_attempts = monitor_.CheckClones(*state_);
  RunInParallel(lost_attempts.size(), kConcurrentWriteCount, [&](size_t index) {
    EndAttemptOf(lost_attempts[index].clone_id, lost_attempts[index].outcome);
  });
}

void Coordinator::CheckParent() {
  const proto::MemberRecord& parent = state_->members[kParentId];
  if (IsFinal(parent) || IsSameHost(parent.host(), context_.this_host) ||
      !IsMemberHostDown(context_.hosts, *state_, kParentId)) {
    parent_down_since_.reset();
    return;
  }
  if (!parent_down_since_) parent_down_since_ = Clock::now();
  if (Clock::now() - *parent_down_since_ > kParentGracePeriod) {
    EndAttemptOf(kParentId,
                 {absl::StrFormat("host %s lost", parent.host().name()), /*is_retriable=*/false});
  }
}

void Coordinator::RestartClones() {
  const std::vector<uint32_t> clone_ids = ListUnplacedClones();
  if (clone_ids.empty() || Clock::now() < next_restart_time_) return;

  CloneProvisioner provisioner(context_, {.fork_id = fork_id_,
                                          .epoch = epoch_,
                                          .clone_count = static_cast<uint32_t>(clone_ids.size()),
                                          .min_clone_count = 1,
                                          .memory_bytes = image_->spec.memory_bytes(),
                                          .placement = MakeRestartPlacement(clone_ids),
                                          .deadline = Clock::now() + kRestartRoundTimeout});
  const int64_t known_revision =
      std::max(state_->revision, std::ranges::max(state_->member_revisions));
  const auto hosts = provisioner.RestoreClones(*image_, GetPageGroup(*state_), known_revision);
  if (!RefreshState()) return;
  if (!hosts.ok()) {
    next_restart_time_ = Clock::now() + kRestartRetryDelay;
    FailOverdueClones(clone_ids, hosts.status());
    return;
  }
  std::vector<absl::Status> statuses(hosts->size());
  RunInParallel(hosts->size(), kConcurrentWriteCount, [&](size_t index) {
    statuses[index] = AssignHost(clone_ids[index], (*hosts)[index]);
  });
  for (size_t index = 0; index < hosts->size(); ++index) {
    if (statuses[index].ok() || absl::IsUnavailable(statuses[index]))
      provisioner.KeepReservation((*hosts)[index]);
  }
  if (RefreshState()) CheckClones();
}

std::vector<uint32_t> Coordinator::ListUnplacedClones() {
  std::vector<uint32_t> clone_ids;
  for (uint32_t clone_id = 1; clone_id < state_->members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state_->members[clone_id];
    if (clone.has_host() || IsFinal(clone) || state_->record.is_killed()) continue;
    clone_ids.push_back(clone_id);
    if (unplaced_since_.try_emplace({clone_id, clone.attempt()}, Clock::now()).second) {
      next_restart_time_ = {};
    }
  }
  return clone_ids;
}

PlacementRequest Coordinator::MakeRestartPlacement(const std::vector<uint32_t>& clone_ids) const {
  PlacementRequest placement = MakePlacementRequest(*image_, state_->record);
  for (const proto::MemberRecord& clone : std::span(state_->members).subspan(1)) {
    if (clone.has_host() && !clone.has_exited())
      placement.excluded_hosts.insert(clone.host().name());
  }
  for (const uint32_t clone_id : clone_ids) {
    for (const auto& earlier : state_->members[clone_id].earlier_attempts()) {
      placement.last_resort_hosts.insert(earlier.host_name());
    }
  }
  return placement;
}

void Coordinator::FailOverdueClones(const std::vector<uint32_t>& clone_ids,
                                    const absl::Status& cause) {
  for (const uint32_t clone_id : clone_ids) {
    const auto entry = unplaced_since_.find({clone_id, state_->members[clone_id].attempt()});
    if (entry != unplaced_since_.end() &&
        Clock::now() - entry->second > context_.config.restart_timeout) {
      EndAttemptOf(clone_id, {absl::StrCat("no host could restart the clone: ", cause.message()),
                              /*is_retriable=*/false});
    }
  }
}

absl::Status Coordinator::AssignHost(uint32_t clone_id, const proto::HostReference& host) {
  proto::MemberRecord clone = state_->members[clone_id];
  if (clone.has_host() || IsFinal(clone)) return absl::AbortedError("the clone needs no host");
  *clone.mutable_host() = host;
  clone.set_started_unix_us(GetUnixMicroseconds());
  FF_RETURN_IF_ERROR(WriteMember(clone_id, clone));
  GetMetrics().clone_restarts.Increment();
  spdlog::info("fork_id={} clone_id={} attempt={} restarts on host={}", fork_id_, clone_id,
               clone.attempt(), host.name());
  return absl::OkStatus();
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
  if (call_time_ && monitor_.GetLastInitialReleaseTime() > *call_time_) {
    record.set_start_us(ToMicroseconds(monitor_.GetLastInitialReleaseTime() - *call_time_));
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
