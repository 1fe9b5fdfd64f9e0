#include "cluster/coordinator/restart_scheduler.h"

#include <algorithm>

#include "base/status.h"
#include "cluster/fork_image.h"
#include "paging/source_timeout.h"

namespace flockfork {
namespace {

constexpr Duration kRestoreTimeout = 3s;
constexpr Duration kAssignmentTimeout = 3s;
constexpr Duration kRoundRetryDelay = 250ms;

// Returns the hosts on which `clone` has exited with an error, if it has only one attempt left.
std::vector<std::string> ListHostsToAvoid(const proto::MemberRecord& clone, uint32_t max_attempts) {
  std::vector<std::string> host_names;
  uint32_t counted_attempt_count = 0;
  for (const proto::EarlierAttempt& attempt : clone.earlier_attempts()) {
    if (attempt.is_preempted() || attempt.is_task_crash()) continue;
    ++counted_attempt_count;
    if (attempt.failure_reason().starts_with("exited")) host_names.push_back(attempt.host_name());
  }
  return counted_attempt_count + 1 >= max_attempts ? host_names : std::vector<std::string>();
}

// Restores time out if the memory server is alive but cannot read its snapshot.
bool HasFailedDespiteCapacity(const absl::Status& status) {
  return absl::IsFailedPrecondition(status) || absl::IsDeadlineExceeded(status);
}

}  // namespace

CoordinatorIo::RestartRequest MakeRestartRequest(const CoordinatorOptions& options,
                                                 const ForkState& state, uint32_t clone_count,
                                                 TimePoint now) {
  CoordinatorIo::RestartRequest request{
      .clone_count = clone_count,
      .placement = options.placement,
      .group = GetPageGroup(state),
      .known_revision = std::max(state.revision, std::ranges::max(state.member_revisions)),
      .deadline = now + kRestoreTimeout};
  for (const auto& host : request.group.receivers()) {
    request.placement.excluded_hosts.insert(host.name());
  }
  return request;
}

void RestartScheduler::RecordRoundOutcome(const ForkState& state, TimePoint now) {
  if (!assignments_.empty()) WriteAssignments(state, now);
  if (!restore_status_.ok()) FailOverdueClones(state, now);
  const auto needs_host = [&](const auto& entry) { return NeedsHost(state, entry.first); };
  if (std::ranges::none_of(unplaced_since_, needs_host)) lacks_capacity_ = false;
  io_.SetWaitingRestart(lacks_capacity_ ? &waiting_placement_ : nullptr);
}

void RestartScheduler::StartRoundIfDue(const ForkState& state, TimePoint now) {
  if (IsRoundActive()) return;
  std::erase_if(unplaced_since_, [&](const auto& entry) { return !NeedsHost(state, entry.first); });
  bool is_due = restore_status_.ok() || now >= restore_end_time_ + kRoundRetryDelay;
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const AttemptId id{clone_id, state.members[clone_id].attempt()};
    if (NeedsRestart(state, id) && unplaced_since_.try_emplace(id, now).second) is_due = true;
  }
  if (unplaced_since_.empty() || !is_due) return;

  is_restoring_ = true;
  restore_status_ = absl::OkStatus();
  CoordinatorIo::RestartRequest request =
      MakeRestartRequest(options_, state, unplaced_since_.size(), now);
  // A restore can need longer than kRestoreTimeout, so the timeout doubles while rounds fail.
  if (failing_since_ && state.record.source_loss_reason().empty()) {
    request.deadline +=
        std::min(now - *failing_since_ + kRestoreTimeout, options_.restart_timeout / 2);
  }
  for (const auto& [id, start_time] : unplaced_since_) {
    for (const auto& earlier : state.members[id.clone_id].earlier_attempts()) {
      request.placement.last_resort_hosts.insert(earlier.host_name());
    }
  }
  // A worker exits if its host lacks a mount, so its last attempt waits for a busy host instead.
  PlacementRequest strict_placement = request.placement;
  PlacementRequest waiting_placement = options_.placement;
  for (const auto& [id, start_time] : unplaced_since_) {
    for (const std::string& host_name :
         ListHostsToAvoid(state.members[id.clone_id], state.record.max_attempts())) {
      strict_placement.excluded_hosts.insert(host_name);
      waiting_placement.excluded_hosts.insert(host_name);
    }
  }
  if (state.record.is_elastic() &&
      strict_placement.excluded_hosts != request.placement.excluded_hosts &&
      io_.CountUsableHosts(strict_placement) > 0) {
    request.placement = std::move(strict_placement);
  } else {
    waiting_placement = options_.placement;
  }
  if (waiting_placement.excluded_hosts != waiting_placement_.excluded_hosts) {
    io_.SetWaitingRestart(nullptr);  // The next poll writes a new entry.
  }
  waiting_placement_ = std::move(waiting_placement);
  io_.StartRestart(std::move(request),
                   std::bind_front(&RestartScheduler::HandleRestoreOutcome, this));
}

PlacementRequest RestartScheduler::MakeResumptionPlacement(const ForkState& state) const {
  PlacementRequest placement = options_.placement;
  for (const AttemptId id : ListSuspendedClones(state)) {
    for (const std::string& host_name :
         ListHostsToAvoid(state.members[id.clone_id], state.record.max_attempts())) {
      placement.excluded_hosts.insert(host_name);
    }
  }
  const bool avoids_hosts = placement.excluded_hosts != options_.placement.excluded_hosts;
  return avoids_hosts && io_.CountUsableHosts(placement) == 0 ? options_.placement : placement;
}

void RestartScheduler::ResumeClones(
    const ForkState& state, CoordinatorIo::RestartRequest request,
    CoordinatorIo::Callback<absl::StatusOr<CoordinatorIo::HostList>> on_restore) {
  std::vector<AttemptId> ids = ListSuspendedClones(state);
  FF_CHECK(request.clone_count <= ids.size());
  ids.resize(request.clone_count);
  is_restoring_ = true;
  io_.StartRestart(std::move(request), [this, ids, on_restore = std::move(on_restore)](
                                           const auto& hosts, TimePoint now) {
    is_restoring_ = false;
    restore_end_time_ = now;
    for (size_t index = 0; hosts.ok() && index < hosts->size(); ++index) {
      assignments_.emplace(ids[index], (*hosts)[index]);
    }
    // The queue would repeat its grant for ever, whereas a restart has a timeout.
    if (HasFailedDespiteCapacity(hosts.status())) {
      for (const AttemptId id : ids) unplaced_since_.try_emplace(id, now);
    }
    on_restore(hosts, now);
  });
}

void RestartScheduler::CancelRestarts(const ForkState& state, const std::string& reason,
                                      TimePoint now) {
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    if (NeedsHost(state, {clone_id, state.members[clone_id].attempt()})) {
      writer_.WriteAttemptEnd(state, clone_id, {reason, /*is_retriable=*/false}, now);
    }
  }
}

bool RestartScheduler::NeedsHost(const ForkState& state, AttemptId id) {
  const proto::MemberRecord& clone = state.members[id.clone_id];
  return clone.attempt() == id.attempt && !clone.has_host() && !IsFinal(clone) &&
         !state.record.is_killed();
}

std::vector<RestartScheduler::AttemptId> RestartScheduler::ListSuspendedClones(
    const ForkState& state) {
  std::vector<AttemptId> ids;
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state.members[clone_id];
    if (IsSuspended(state.record, clone)) ids.push_back({clone_id, clone.attempt()});
  }
  return ids;
}

void RestartScheduler::HandleRestoreOutcome(const absl::StatusOr<CoordinatorIo::HostList>& hosts,
                                            TimePoint now) {
  is_restoring_ = false;
  restore_status_ = hosts.status();
  restore_end_time_ = now;
  const bool have_hosts_failed = HasFailedDespiteCapacity(restore_status_);
  failing_since_ = have_hosts_failed ? std::optional(failing_since_.value_or(now)) : std::nullopt;
  // An outage of etcd is no lack of hosts.
  if (absl::IsUnavailable(restore_status_)) {
    for (auto& [id, start_time] : unplaced_since_) start_time = now;
  }
  if (!hosts.ok()) {
    lacks_capacity_ = absl::IsResourceExhausted(restore_status_);
    return;
  }
  FF_CHECK(!hosts->empty() && hosts->size() <= unplaced_since_.size());
  auto unplaced = unplaced_since_.begin();
  for (const proto::HostReference& host : *hosts) assignments_.emplace((unplaced++)->first, host);
}

void RestartScheduler::WriteAssignments(const ForkState& state, TimePoint now) {
  bool is_complete = true;
  CoordinatorIo::HostList unused_hosts;
  for (const auto& [id, host] : assignments_) {
    if (!NeedsHost(state, id)) {
      if (!IsSameHost(state.members[id.clone_id].host(), host)) unused_hosts.push_back(host);
    } else if (now < restore_end_time_ + kAssignmentTimeout) {
      writer_.WriteAssignment(state, id.clone_id, host, now);
      is_complete = false;
    }
  }
  if (!is_complete) return;
  // A reservation whose assignment timed out is kept, because the write may still take effect.
  io_.FinishRestart(std::move(unused_hosts));
  assignments_.clear();
}

void RestartScheduler::FailOverdueClones(const ForkState& state, TimePoint now) {
  Duration timeout = options_.restart_timeout;
  const bool is_failure_persistent =
      failing_since_ && restore_end_time_ - *failing_since_ > timeout;
  if (state.record.is_elastic() && state.record.source_loss_reason().empty() &&
      !is_failure_persistent) {
    const std::chrono::milliseconds queue_timeout(
        std::min<uint64_t>(state.record.queue_timeout_ms(), UINT32_MAX));
    if (queue_timeout == 0s || GetPageGroup(state).receivers_size() > 0) return;
    timeout = std::max<Duration>(timeout, queue_timeout);
  }
  std::string reason = absl::StrCat("no host could restart the clone: ", restore_status_.message());
  // Hosts had capacity, and their restores got no pages from the siblings.
  if (!state.record.source_loss_reason().empty() && absl::IsDeadlineExceeded(restore_status_)) {
    timeout = std::min(timeout, SourceTimeout::kAfterSourceLoss);
    reason = absl::StrCat("page source lost: no host could restart the clone; ",
                          state.record.source_loss_reason());
  }
  bool has_overdue_clone = false;
  for (const auto& [id, start_time] : unplaced_since_) {
    if (NeedsHost(state, id) && restore_end_time_ - start_time > timeout) {
      writer_.WriteAttemptEnd(state, id.clone_id, {reason, /*is_retriable=*/false}, now);
      has_overdue_clone = true;
    }
  }
  if (!has_overdue_clone || !is_failure_persistent) return;
  // Otherwise each suspended clone would add a timeout of its own.
  for (const AttemptId id : ListSuspendedClones(state)) {
    if (unplaced_since_.contains(id)) continue;
    writer_.WriteAttemptEnd(state, id.clone_id, {reason, /*is_retriable=*/false}, now);
  }
}

}  // namespace flockfork
