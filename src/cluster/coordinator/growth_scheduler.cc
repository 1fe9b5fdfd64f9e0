#include "cluster/coordinator/growth_scheduler.h"

#include <algorithm>
#include <utility>

#include "cluster/member/member_rules.h"

namespace flockfork {
namespace {

constexpr uint32_t kMaxTimeoutExtensionCount = 9;
constexpr Duration kDemandTimeout = 2s;
constexpr Duration kWriteTimeout = 3s;
constexpr Duration kContentionCheckInterval = 1s;
constexpr Duration kHostCountInterval = 1s;

uint32_t GetMaxCloneCount(const ForkState& state, const proto::TaskDemand& demand) {
  return state.record.max_clone_count() + (demand.has_stalled_clone() ? 1 : 0);
}

int64_t CountSuspendedClones(const ForkState& state) {
  return std::ranges::count_if(
      state.members, [&](const auto& member) { return IsSuspended(state.record, member); });
}

int64_t CountActiveClones(const ForkState& state) {
  return static_cast<int64_t>(state.CountClones(proto::MemberRecord::RUNNING)) -
         CountSuspendedClones(state);
}

}  // namespace

void GrowthScheduler::UpdateDemand(const ForkState& state, TimePoint now) {
  if (!state.record.is_elastic()) return;
  UpdateContention(now);
  // Until a task has finished, its queue assumes that each takes a second.
  const uint32_t initial_count = state.record.initial_clone_count();
  if (next_read_time_ == TimePoint() && initial_count != 0 &&
      initial_count < state.record.max_clone_count()) {
    next_read_time_ = now + kCoordinatorPollInterval;
  }
  if (now >= next_read_time_) ReadDemand(state, now);
  if (round_ && round_->resumes_clones && !restarts_.IsRoundActive()) {
    round_.reset();
    RequestHosts(CountMissingClones(state));
  }
  if (round_) return;
  UpdatePlacement(state);
  UpdateUsableHostCount(state, now);
  // Each request costs writes to the store, so it does not follow small changes.
  const uint32_t missing_count = CountMissingClones(state);
  if (missing_count == 0 || (missing_count >= 2 * requested_host_count_ && !io_.GetGrant())) {
    RequestHosts(missing_count);
  }
}

void GrowthScheduler::RequestHosts(uint32_t host_count) {
  if (std::exchange(requested_host_count_, host_count) == 0 && host_count == 0) return;
  io_.RequestHosts(placement_, host_count, failed_round_count_);
}

void GrowthScheduler::UpdatePlacement(const ForkState& state) {
  PlacementRequest placement = restarts_.MakeResumptionPlacement(state);
  if (placement.excluded_hosts != placement_.excluded_hosts) RequestHosts(0);
  placement_ = std::move(placement);
}

// A request that the pool cannot grant even when it is idle would count as contention for ever.
void GrowthScheduler::UpdateUsableHostCount(const ForkState& state, TimePoint now) {
  const uint32_t target_count =
      std::min(demand_.useful_clone_count(), GetMaxCloneCount(state, demand_));
  if (now < next_host_count_time_ || CountActiveClones(state) >= target_count) return;
  next_host_count_time_ = now + kHostCountInterval;
  usable_host_count_ = io_.CountUsableHosts(options_.placement);
}

void GrowthScheduler::UpdateContention(TimePoint now) {
  if (now < next_contention_check_time_) return;
  if (!demand_.may_have_idle_clones()) {
    is_pool_contended_ = false;
    return;
  }
  next_contention_check_time_ = TimePoint::max();
  io_.CheckForOtherWaiters([this](const absl::StatusOr<bool>& has_waiters, TimePoint finish_time) {
    is_pool_contended_ = has_waiters.value_or(false);
    next_contention_check_time_ = finish_time + kContentionCheckInterval;
  });
}

// Only a dismissed clone is replaced, so that a program which always exits at once ends its fork.
uint32_t GrowthScheduler::CountMissingClones(const ForkState& state) const {
  const proto::ForkRecord& record = state.record;
  const auto running_count = static_cast<int64_t>(state.CountClones(proto::MemberRecord::RUNNING));
  if (record.is_killed() || demand_.has_ended() || running_count == 0) return 0;
  const int64_t max_count = GetMaxCloneCount(state, demand_);
  const int64_t max_id =
      std::min<int64_t>(max_count + demand_.dismissed_clone_count(), kMaxElasticCloneId);
  const int64_t useful_count =
      std::min<int64_t>({demand_.useful_clone_count(), max_count, usable_host_count_});
  const int64_t active_count = CountActiveClones(state);
  const int64_t free_id_count = max_id - record.clone_hosts_size() + CountSuspendedClones(state);
  return std::max<int64_t>(std::min(useful_count - active_count, free_id_count),
                           active_count == 0 ? 1 : 0);
}

void GrowthScheduler::ReadDemand(const ForkState& state, TimePoint now) {
  // Without a memory server, an idle clone's host may have the only copy of a page.
  const bool can_replace_clones =
      state.record.source_loss_reason().empty() &&
      state.record.clone_hosts_size() + state.record.max_clone_count() <= kMaxElasticCloneId;
  proto::ReadTaskDemandRequest request;
  request.set_is_pool_contended(is_pool_contended_ && can_replace_clones);
  request.set_can_replace_clones(can_replace_clones);
  next_read_time_ = TimePoint::max();
  io_.ReadTaskDemand(std::move(request), now + kDemandTimeout,
                     [this, now](const proto::TaskDemand& demand, TimePoint) {
                       demand_ = demand;
                       next_read_time_ = now + kCoordinatorPollInterval;
                     });
}

void GrowthScheduler::StartRoundIfDue(const ForkState& state, TimePoint now) {
  std::optional<proto::HostGrant> grant = io_.GetGrant();
  if (round_ || !grant) return;
  uint32_t clone_count = std::min<uint32_t>(CountMissingClones(state), grant->hosts_size());
  const int64_t suspended_count = CountSuspendedClones(state);
  if (suspended_count > 0) clone_count = std::min<int64_t>(clone_count, suspended_count);
  if (clone_count == 0) return RequestHosts(0);
  CoordinatorIo::RestartRequest request = MakeRestartRequest(options_, state, clone_count, now);
  // A restore can need longer than the first timeout.
  request.deadline +=
      (request.deadline - now) * std::min(timed_out_round_count_, kMaxTimeoutExtensionCount);
  request.grant = std::move(grant);
  request.placement.excluded_hosts.insert(placement_.excluded_hosts.begin(),
                                          placement_.excluded_hosts.end());
  round_ = {.previous_clone_count = state.record.clone_hosts_size(),
            .intended_count = clone_count,
            .resumes_clones = suspended_count > 0};
  const auto on_restore = std::bind_front(&GrowthScheduler::HandleRestoreOutcome, this);
  if (round_->resumes_clones) return restarts_.ResumeClones(state, std::move(request), on_restore);
  io_.StartRestart(std::move(request), on_restore);
}

void GrowthScheduler::HandleRestoreOutcome(const absl::StatusOr<CoordinatorIo::HostList>& hosts,
                                           TimePoint now) {
  const bool is_complete = hosts.ok() && hosts->size() == round_->intended_count;
  failed_round_count_ = is_complete ? 0 : failed_round_count_ + 1;
  timed_out_round_count_ =
      absl::IsDeadlineExceeded(hosts.status()) ? timed_out_round_count_ + 1 : 0;
  if (hosts.ok()) {
    round_->hosts = *hosts;
    round_->write_deadline = now + kWriteTimeout;
  } else {
    round_.reset();
    RequestHosts(0);
  }
}

void GrowthScheduler::AppendClones(const ForkState& state, proto::ForkRecord& record,
                                   TimePoint now) {
  if (!round_ || round_->hosts.empty() || round_->resumes_clones) return;
  const auto& listed_hosts = state.record.clone_hosts();
  CoordinatorIo::HostList unused_hosts;
  if (listed_hosts.size() > round_->previous_clone_count || record.is_killed() ||
      !FindRunningClone(state)) {
    // The new entries can also be the late effect of an earlier round's write.
    for (const proto::HostReference& host : round_->hosts) {
      if (std::none_of(listed_hosts.begin() + round_->previous_clone_count, listed_hosts.end(),
                       std::bind_front(IsSameHost, host))) {
        unused_hosts.push_back(host);
      }
    }
  } else if (now < round_->write_deadline) {
    record.mutable_clone_hosts()->Add(round_->hosts.begin(), round_->hosts.end());
    return;
  }
  // After a timeout the reservations are kept, because the write may still take effect.
  io_.FinishRestart(std::move(unused_hosts));
  round_.reset();
  RequestHosts(CountMissingClones(state));
}

}  // namespace flockfork
