#include "cluster/coordinator/takeover_monitor.h"

#include <utility>

#include "cluster/member/memory_servers.h"

namespace flockfork {
namespace {

// After a ping of the coordinator has been unanswered for this time, the clones' hosts are probed.
constexpr Duration kSuspicionTimeout = 500ms;
constexpr Duration kPreemptionTimeout = 1500ms;
// Two memory servers that reach etcd but not each other would otherwise alternate continuously.
constexpr Duration kMinPreemptionInterval = 30s;

// The coordinator whose lease expired has priority, then a memory server, then any host.
Duration GetTakeoverDelay(const proto::ForkRecord& record, const proto::HostReference& host) {
  if (IsSameHost(record.coordinator(), host)) return 0s;
  if (IsListedServer(record, host)) return 100ms;
  return 1s + std::chrono::milliseconds(host.incarnation() % 1000);
}

}  // namespace

TimePoint TakeoverMonitor::Poll(const ForkState& state, TimePoint now) {
  const bool is_preemption_due = ProbeCoordinator(state, now) && now >= next_preemption_time_;
  const TimePoint takeover_time = UpdateTakeoverTime(state, now);
  if ((now >= takeover_time || is_preemption_due) && now >= next_write_time_) {
    StartTakeover(state, /*is_preemption=*/now < takeover_time, now);
  }
  const TimePoint poll_time = now + kCoordinatorPollInterval;
  if (now >= takeover_time) return poll_time;
  return MayPreempt(state.record) ? std::min(poll_time, takeover_time) : takeover_time;
}

UnansweredCallTimes TakeoverMonitor::StopMonitoring() {
  UnansweredCallTimes call_times = clone_prober_.GetUnansweredCallTimes();
  coordinator_prober_.ClearProbes();
  clone_prober_.ClearProbes();
  key_missing_since_.reset();
  next_write_time_ = {};
  return call_times;
}

TimePoint TakeoverMonitor::UpdateTakeoverTime(const ForkState& state, TimePoint now) {
  if (state.has_coordinator) {
    key_missing_since_.reset();
    return TimePoint::max();
  }
  if (!key_missing_since_) key_missing_since_ = now;
  return *key_missing_since_ + GetTakeoverDelay(state.record, this_host_);
}

bool TakeoverMonitor::ProbeCoordinator(const ForkState& state, TimePoint now) {
  const proto::ForkRecord& record = state.record;
  const bool may_preempt = MayPreempt(record);
  if (std::exchange(probed_epoch_, record.epoch()) != record.epoch() || !may_preempt) {
    coordinator_prober_.ClearProbes();
  }
  const Duration unanswered_duration =
      may_preempt ? coordinator_prober_.ProbeHost(record.coordinator(), now).unanswered_duration
                  : 0s;
  if (unanswered_duration < kSuspicionTimeout) {
    clone_prober_.ClearProbes();
    return false;
  }
  return ProbeCloneHosts(state, now) && unanswered_duration >= kPreemptionTimeout;
}

bool TakeoverMonitor::ProbeCloneHosts(const ForkState& state, TimePoint now) {
  size_t host_count = 0;
  size_t responsive_count = 0;
  for (const proto::MemberRecord& clone : std::span(state.members).subspan(1)) {
    if (!clone.has_host() || clone.has_exited()) continue;
    ++host_count;
    // After a stall of this host, the coordinator seems unreachable and these pings have just
    // begun.
    const HostProber::ProbeResult result = clone_prober_.ProbeHost(clone.host(), now);
    if (result.has_answered && result.unanswered_duration < kSuspicionTimeout) ++responsive_count;
  }
  return host_count > 0 && 2 * responsive_count >= host_count;
}

bool TakeoverMonitor::MayPreempt(const proto::ForkRecord& record) const {
  return IsListedServer(record, this_host_) && !IsSameHost(record.coordinator(), this_host_);
}

void TakeoverMonitor::StartTakeover(const ForkState& state, bool is_preemption, TimePoint now) {
  proto::ForkRecord record = state.record;
  record.set_epoch(record.epoch() + 1);
  *record.mutable_coordinator() = this_host_;
  next_write_time_ = TimePoint::max();
  // Set in advance, because the new state can arrive before the callback, which is then dropped.
  if (is_preemption) next_preemption_time_ = now + kMinPreemptionInterval;
  io_.WriteTakeover(state, std::move(record),
                    [this, is_preemption](const absl::Status& status, TimePoint finish_time) {
                      next_write_time_ = finish_time + kCoordinatorPollInterval;
                      if (is_preemption && !status.ok()) next_preemption_time_ = {};
                    });
}

}  // namespace flockfork
