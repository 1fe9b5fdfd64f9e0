#include "cluster/provisioning/host_selector.h"

#include <algorithm>

#include "base/status.h"

namespace flockfork {
namespace {

constexpr Duration kPlacementInterval = 400ms;
constexpr size_t kPersistentFailureRoundCount = 5;
constexpr size_t kPersistentFailureHostCount = 3;

}  // namespace

void HostSelector::StartNextRound(uint32_t clone_count, TimePoint deadline) {
  options_.clone_count = clone_count;
  options_.deadline = deadline;
  ++round_number_;
  placement_need_ = PlacementNeed::kRequired;
}

void HostSelector::SetGoal(Stage goal, TimePoint now) {
  goal_ = goal;
  // Near the deadline, fewer clones are better than a commit that has no time left.
  partial_success_time_ =
      now + std::min<Duration>((options_.deadline - now) / 2, options_.is_elastic ? 200ms : 1s);
}

std::optional<absl::Status> HostSelector::RunStep(TimePoint now) {
  if (!placement_error_.ok()) return placement_error_;
  const bool is_expired = now >= options_.deadline;
  if (placement_need_ == PlacementNeed::kRequired) return std::nullopt;

  Progress progress = MeasureProgress(now);
  if (progress.arrived_count >= options_.clone_count) return absl::OkStatus();
  for (const auto& [id, reservation] : reservations_) {
    if (!IsSlow(reservation, now)) continue;
    slow_host_names_.insert(reservation.host.name());
    io_.BypassForwarder(reservation);
  }
  const size_t active_count = progress.arrived_count + progress.pending_count - progress.slow_count;
  if (active_count < options_.clone_count) {
    progress.pending_count += StartReservations(options_.clone_count - active_count, now);
  }

  const bool has_minimum = progress.arrived_count >= options_.min_clone_count;
  const bool is_only_slow_pending = progress.pending_count == progress.slow_count;
  if (has_minimum && (progress.pending_count == 0 || is_expired ||
                      (is_only_slow_pending && now >= partial_success_time_))) {
    return absl::OkStatus();
  }
  if (is_expired) {
    for (const auto& [id, reservation] : reservations_) {
      if (reservation.stage == Stage::kRestoring) {
        RecordFailure(reservation.host.name(), absl::DeadlineExceededError(""));
      }
    }
    return DescribeShortage(progress.arrived_count);
  }
  const bool is_stalled = progress.pending_count == progress.slow_count + progress.idle_count;
  if (is_stalled && progress.arrived_count + progress.pending_count < options_.min_clone_count) {
    return EndRound(progress.arrived_count);
  }
  if (is_stalled && progress.arrived_count + progress.idle_count < options_.min_clone_count &&
      IsQueueFasterThanSlowHosts(now)) {
    slow_host_timeout_ *= 2;
    return EndRound(progress.arrived_count);
  }
  // With a candidate left, a spare has been asked for each slow host.
  if (candidates_.GetCandidates().empty() && progress.slow_count > 0) ReplaceSlowHosts(now);
  if (goal_ == Stage::kRestored) StartRestores(now);
  return std::nullopt;
}

void HostSelector::HandlePlacement(absl::StatusOr<Placement> placement, bool may_lack_hosts,
                                   TimePoint now) {
  const bool is_required =
      std::exchange(placement_need_, PlacementNeed::kNone) == PlacementNeed::kRequired;
  last_placement_time_ = now;
  if (!placement.ok()) {
    if (is_required) placement_error_ = placement.status();
    return;
  }
  const size_t usable_count = placement->candidates.size();
  if (is_required && round_number_ == 1) usable_host_count_ = usable_count;
  // A fork that is restoring clones has had its turn.
  if (options_.may_queue && placement->has_queue && CountReservations(Stage::kRestoring) == 0) {
    placement->candidates.clear();
    has_yielded_ = true;
  }
  round_refusal_count_ = 0;
  std::erase_if(placement->candidates, [this](const Candidate& candidate) {
    return std::ranges::any_of(reservations_, [&](const auto& entry) {
      return entry.second.host.name() == candidate.host.name();
    });
  });
  candidates_.SetCandidates(std::move(placement->candidates));
  for (const auto& [name, reason] : placement->refusals) unusable_host_names_.insert(name);
  refusals_.merge(placement->refusals);
  if (is_required && usable_count < options_.min_clone_count && !may_lack_hosts) {
    placement_error_ = absl::ResourceExhaustedError(absl::StrFormat(
        "min_clone_count=%d needs that many usable hosts besides the parent's, and the pool has "
        "%d%s; start more hosts or request fewer clones",
        options_.min_clone_count, usable_count, SummarizeRefusals(refusals_)));
  }
}

void HostSelector::HandleAnswer(uint64_t reservation_id, const absl::Status& status,
                                TimePoint now) {
  Reservation& reservation = reservations_.at(reservation_id);
  const std::string host_name = reservation.host.name();
  unusable_host_names_.erase(host_name);
  if (!status.ok()) {
    refusals_[host_name] =
        absl::StrCat(absl::IsUnavailable(status) ? "unreachable: " : "", status.message());
    is_owner_refused_ = absl::IsPermissionDenied(status);
    if (absl::IsResourceExhausted(status)) {
      full_host_names_.insert(host_name);
    } else {
      full_host_names_.erase(host_name);
      if (!absl::IsUnavailable(status) && !absl::IsAborted(status))
        RecordFailure(host_name, status);
    }
    if (options_.may_queue && ++round_refusal_count_ >= GetMaxRefusalCount())
      candidates_.SetCandidates({});
    // A host that refuses the reservation for lack of capacity holds nothing.
    if (!absl::IsResourceExhausted(status) || reservation.stage == Stage::kRestoring) {
      io_.CancelReservation(reservation);
    }
    reservations_.erase(reservation_id);
    return;
  }
  last_answer_time_ = now;
  if (reservation.stage == Stage::kReserving) {
    reservation.stage = Stage::kReserved;
    reserve_durations_.push_back(now - reservation.call_start_time);
    // Also if another host ends this round. The queue holds no host for a fork that avoids too
    // many.
    if (full_host_names_.contains(host_name)) refusals_.erase(host_name);
    return;
  }
  reservation.stage = Stage::kRestored;
  restore_durations_.push_back(now - reservation.call_start_time);
  refusals_.erase(host_name);
  full_host_names_.erase(host_name);
}

void HostSelector::HandleDecline(uint64_t reservation_id, uint32_t clone_count) {
  candidates_.RecordDecline(std::move(reservations_.at(reservation_id).candidate), clone_count);
  reservations_.erase(reservation_id);
}

std::vector<proto::HostReference> HostSelector::GetPreferredHosts() const {
  std::vector<proto::HostReference> hosts;
  for (const Candidate& candidate : candidates_.GetCandidates()) {
    if (hosts.size() + reservations_.size() >= options_.clone_count) break;
    hosts.push_back(candidate.host);
  }
  return hosts;
}

std::vector<proto::HostReference> HostSelector::GetRestoredHosts() const {
  std::vector<proto::HostReference> hosts;
  for (const auto& [id, reservation] : reservations_) {
    if (reservation.stage == Stage::kRestored && hosts.size() < options_.clone_count) {
      hosts.push_back(reservation.host);
    }
  }
  return hosts;
}

bool HostSelector::IsRestoreRepeated(const proto::HostReference& host) const {
  const auto entry = restore_counts_.find(host.name());
  return entry != restore_counts_.end() && entry->second > 1;
}

void HostSelector::KeepReservation(const proto::HostReference& host) {
  std::erase_if(reservations_, [&](const auto& entry) {
    return entry.second.stage == Stage::kRestored && entry.second.host.name() == host.name();
  });
}

void HostSelector::CancelReservations() {
  refusals_ = ListRefusals();
  io_.AbandonCalls();
  for (const auto& [id, reservation] : reservations_) io_.CancelReservation(reservation);
  reservations_.clear();
  reserve_durations_.clear();
  restore_durations_.clear();
}

HostSelector::Progress HostSelector::MeasureProgress(TimePoint now) const {
  Progress progress;
  for (const auto& [id, reservation] : reservations_) {
    if (reservation.stage >= goal_) {
      ++progress.arrived_count;
      continue;
    }
    ++progress.pending_count;
    progress.idle_count += reservation.stage == Stage::kReserved;
    progress.slow_count += IsSlow(reservation, now);
  }
  return progress;
}

// Spares add load, so a busy pool must not attract them. A call is compared with the median one.
// Until that is known, calls count as slow only while no answer at all arrives.
bool HostSelector::IsSlow(const Reservation& reservation, TimePoint now) const {
  const bool is_reserving = reservation.stage == Stage::kReserving;
  if (!is_reserving && reservation.stage != Stage::kRestoring) return false;
  const std::vector<Duration>& durations = is_reserving ? reserve_durations_ : restore_durations_;
  const size_t median_index = (options_.clone_count - 1) / 2;
  if (durations.size() > median_index) {
    const Duration median = durations[median_index];
    return now - reservation.call_start_time >
           median + std::min<Duration>(2 * median + 50ms, 500ms);
  }
  return now - std::max(reservation.call_start_time, last_answer_time_) >
         (is_reserving ? 400ms + options_.clone_count * 5ms : 2000ms);
}

size_t HostSelector::CountReservations(Stage stage) const {
  return std::ranges::count(reservations_, stage,
                            [](const auto& entry) { return entry.second.stage; });
}

size_t HostSelector::StartReservations(size_t count, TimePoint now) {
  std::vector<HostReservation> started;
  while (started.size() < count && !candidates_.GetCandidates().empty()) {
    Candidate candidate = candidates_.TakeNext();
    // A host may decline only if another can replace it.
    const size_t candidate_count = candidates_.GetCandidates().size();
    const bool may_decline = candidate.prior_decline_count < CandidateQueue::kMaxDeclineCount &&
                             candidate_count > 0 &&
                             reservations_.size() + candidate_count >= options_.clone_count;
    started.push_back({.id = io_.GenerateReservationId(),
                       .host = candidate.host,
                       .expected_clone_count = may_decline ? candidate.clone_count : UINT32_MAX});
    reservations_[started.back().id] = {started.back(), std::move(candidate), Stage::kReserving,
                                        now};
  }
  if (!started.empty()) io_.StartReservations(started);
  return started.size();
}

void HostSelector::StartRestores(TimePoint now) {
  // Pages are wasted on a set of hosts that is about to be returned.
  if (CountReservations(Stage::kReserved) == 0 || !HasReservedMinimum()) {
    return;
  }

  // A spare that arrived together with the host that it replaces stays unused.
  size_t active_count = CountReservations(Stage::kRestored);
  for (const auto& [id, reservation] : reservations_) {
    active_count += reservation.stage == Stage::kRestoring && !IsSlow(reservation, now);
  }
  std::vector<HostReservation> started;
  std::vector<proto::HostReference> receivers;
  for (auto& [id, reservation] : reservations_) {
    if (reservation.stage == Stage::kReserved &&
        active_count + started.size() < options_.clone_count) {
      reservation.stage = Stage::kRestoring;
      reservation.call_start_time = now;
      ++restore_counts_[reservation.host.name()];
      started.push_back(reservation);
    }
    if (reservation.stage >= Stage::kRestoring) receivers.push_back(reservation.host);
  }
  if (!started.empty()) io_.StartRestores(started, receivers);
}

// A slow host may never answer, while others have since joined the pool or regained capacity.
void HostSelector::ReplaceSlowHosts(TimePoint now) {
  for (auto& [id, reservation] : reservations_) {
    // Once for each host, because one that is merely slow would otherwise never finish a handshake.
    if (reservation.stage == Stage::kReserving && IsSlow(reservation, now) &&
        !std::exchange(reservation.is_connection_checked, true)) {
      io_.ReconnectHost(reservation);
    }
  }
  if (now - last_placement_time_ >= kPlacementInterval) placement_need_ = PlacementNeed::kOptional;
}

// A fork that would settle for fewer clones, and never get the others, asks more hosts.
size_t HostSelector::GetMaxRefusalCount() const {
  const bool may_stay_partial =
      !options_.is_elastic && options_.min_clone_count < options_.clone_count;
  return may_stay_partial ? options_.clone_count + 16 : 3;
}

// In a full pool, only the queue can replace a host that does not answer its reservation.
bool HostSelector::IsQueueFasterThanSlowHosts(TimePoint now) const {
  return options_.may_queue && IsPoolFull() && candidates_.GetCandidates().empty() &&
         std::ranges::any_of(reservations_,
                             [&](const auto& entry) {
                               return entry.second.stage == Stage::kReserving &&
                                      now - entry.second.call_start_time >= slow_host_timeout_;
                             }) &&
         CountReservations(Stage::kRestoring) == 0;
}

absl::Status HostSelector::EndRound(size_t available_count) {
  best_available_count_ = std::max(best_available_count_, available_count);
  CancelReservations();
  return DescribeShortage();
}

void HostSelector::RecordFailure(const std::string& host_name, const absl::Status& status) {
  failed_host_names_.insert(host_name);
  if (absl::IsDeadlineExceeded(status)) {
    timed_out_round_numbers_.insert(round_number_);
  } else if (!absl::IsCancelled(status) && status.message() != kDaemonRestartedMessage) {
    rejecting_host_names_.insert(host_name);
    rejected_round_numbers_.insert(round_number_);
  }
}

bool HostSelector::HasPersistentFailures() const {
  const size_t host_count = rejecting_host_names_.size();
  return rejected_round_numbers_.size() >= kPersistentFailureRoundCount &&
         (host_count >= kPersistentFailureHostCount ||
          host_count + options_.min_clone_count > usable_host_count_);
}

HostRefusals HostSelector::ListRefusals() const {
  HostRefusals refusals = refusals_;
  for (const auto& [id, reservation] : reservations_) {
    if (reservation.stage == Stage::kReserving || reservation.stage == Stage::kRestoring) {
      refusals.emplace(reservation.host.name(), "no answer before the deadline");
    }
  }
  return refusals;
}

HostRefusals HostSelector::ListWaitCauses() const {
  HostRefusals refusals = ListRefusals();
  if (usable_host_count_ < options_.min_clone_count) return refusals;
  for (const std::string& name : unusable_host_names_) refusals.erase(name);
  return refusals;
}

absl::Status HostSelector::DescribeShortage(size_t available_count) const {
  const std::string reasons = SummarizeRefusals(ListRefusals());
  const std::string message = absl::StrFormat(
      "only %d of min_clone_count=%d hosts were available within the timeout%s%s",
      std::max(available_count, best_available_count_), options_.min_clone_count,
      reasons.empty() ? "; other forks occupy the pool or are ahead in its queue" : reasons,
      is_owner_refused_ ? "" : "; add hosts, request fewer clones or raise timeout_ms");
  return IsPoolFull() || reservations_.empty() ? absl::ResourceExhaustedError(message)
                                               : absl::DeadlineExceededError(message);
}

}  // namespace flockfork
