#include "cluster/coordinator/succession.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "cluster/coordinator/server_roster.h"
#include "cluster/member/member_rules.h"
#include "metrics/metrics.h"
#include "store/fork_store.h"
#include "store/host_registry.h"

namespace flockfork {
namespace {

// After this silence of the coordinator, the clones' hosts are probed too.
constexpr Duration kSuspicionSilence = 500ms;
constexpr Duration kPreemptionSilence = 1500ms;
// Two memory servers that reach etcd but not each other would otherwise take turns continuously.
constexpr Duration kMinPreemptionInterval = 30s;

// The order of succession: the coordinator whose lease lapsed, then a memory server, then any host.
Duration GetTakeoverDelay(const proto::ForkRecord& record, const proto::HostReference& host) {
  if (IsSameHost(record.coordinator(), host)) return 0s;
  if (IsListedServer(record, host)) return 100ms;
  return 1s + std::chrono::milliseconds(host.incarnation() % 1000);
}

}  // namespace

void Succession::RunStep(const ForkState& state) {
  const bool is_unreachable = IsCoordinatorUnreachable(state);
  if (IsVacancyDue(state)) {
    TakeOver(state).IgnoreError();
  } else if (is_unreachable && Clock::now() >= next_preemption_time_ && TakeOver(state).ok()) {
    next_preemption_time_ = Clock::now() + kMinPreemptionInterval;
  }
}

HostSilences Succession::TakeSilences() {
  HostSilences silences = clone_prober_ ? clone_prober_->GetSilences() : HostSilences();
  coordinator_prober_.reset();
  clone_prober_.reset();
  vacant_since_.reset();
  return silences;
}

bool Succession::IsVacancyDue(const ForkState& state) {
  if (state.has_coordinator) {
    vacant_since_.reset();
    return false;
  }
  if (!vacant_since_) vacant_since_ = Clock::now();
  return Clock::now() - *vacant_since_ >= GetTakeoverDelay(state.record, context_.this_host);
}

bool Succession::IsCoordinatorUnreachable(const ForkState& state) {
  const proto::ForkRecord& record = state.record;
  const bool is_candidate = IsListedServer(record, context_.this_host) &&
                            !IsSameHost(record.coordinator(), context_.this_host);
  if (std::exchange(probed_epoch_, record.epoch()) != record.epoch() || !is_candidate) {
    coordinator_prober_.reset();
  }
  if (is_candidate && !coordinator_prober_) {
    coordinator_prober_.emplace(context_.channels, record.fork_id());
  }
  const Duration silence = is_candidate ? coordinator_prober_->ProbeHost(record.coordinator()) : 0s;
  if (silence < kSuspicionSilence) {
    clone_prober_.reset();
    return false;
  }
  return ProbeCloneHosts(state) && silence >= kPreemptionSilence;
}

bool Succession::ProbeCloneHosts(const ForkState& state) {
  if (!clone_prober_) clone_prober_.emplace(context_.channels, state.record.fork_id());
  size_t host_count = 0;
  size_t answer_count = 0;
  for (const proto::MemberRecord& clone : std::span(state.members).subspan(1)) {
    if (!clone.has_host() || clone.has_exited()) continue;
    ++host_count;
    // After a stall of this host, the coordinator seems silent and these probes have just begun.
    if (clone_prober_->ProbeHost(clone.host()) < kSuspicionSilence &&
        clone_prober_->HasAnswered(clone.host())) {
      ++answer_count;
    }
  }
  return host_count > 0 && 2 * answer_count >= host_count;
}

// The watch also settles a write whose outcome is unknown.
absl::Status Succession::TakeOver(const ForkState& state) {
  view_.RequestWatch();
  proto::ForkRecord record = state.record;
  record.set_epoch(record.epoch() + 1);
  *record.mutable_coordinator() = context_.this_host;
  FF_RETURN_IF_ERROR(context_.forks
                         .WriteRecord(record, state.record_revision, context_.registry.GetLeaseId(),
                                      Clock::now() + 1s)
                         .status());
  GetMetrics().coordinator_takeovers.Increment();
  spdlog::warn("fork_id={} epoch={} this host takes over from host={}", record.fork_id(),
               record.epoch(), state.record.coordinator().name());
  return absl::OkStatus();
}

}  // namespace flockfork
