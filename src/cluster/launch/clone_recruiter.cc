#include "cluster/launch/clone_recruiter.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/random.h"
#include "base/status.h"
#include "config/daemon_config.h"
#include "paging/resume_pages.h"
#include "store/host_registry.h"

namespace flockfork {
namespace {

using Stub = ControlClient::Stub;

// A reservation outlives the deadline by this time, in which a successor of a lost coordinator can
// still release the clones of a committed fork.
constexpr Duration kReservationGracePeriod = 10s;
constexpr Duration kCancellationTimeout = 300ms;
// After leases have expired together, the healthy hosts are listed again within this time.
constexpr Duration kRegistrationPeriod = 5s;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kMaxRetryDelay = 400ms;

// Shared by all recruiters, because one epoch of a fork has several in succession.
std::atomic<uint64_t> last_reservation_id = 0;

}  // namespace

CloneRecruiter::CloneRecruiter(const ClusterContext& context, RecruitmentRequest request)
    : context_(context),
      request_(std::move(request)),
      candidates_(GenerateRandom<uint32_t>()),
      client_(context.channels, request_.fork_id, request_.epoch) {}

CloneRecruiter::~CloneRecruiter() { CancelReservations(); }

absl::Status CloneRecruiter::ListCandidates() {
  return last_refill_time_ ? absl::OkStatus() : RefillCandidates();
}

std::vector<proto::HostReference> CloneRecruiter::GetPreferredHosts() const {
  std::vector<proto::HostReference> hosts;
  for (const Candidate& candidate : candidates_.GetCandidates()) {
    if (hosts.size() + reservations_.size() >= request_.clone_count) break;
    hosts.push_back(candidate.host);
  }
  return hosts;
}

absl::Status CloneRecruiter::ReserveHosts() { return AdvanceTo(Stage::kReserved); }

absl::StatusOr<std::vector<proto::HostReference>> CloneRecruiter::RestoreClones(
    const ForkImage& image, proto::PageGroup group, int64_t known_revision) {
  image_ = &image;
  // Without the new hosts: they hold no pages yet, and learn of each other from the store.
  *restore_request_.mutable_group() = std::move(group);
  *restore_request_.mutable_generation() = image.spec;
  restore_request_.set_known_revision(known_revision);
  // Without them the clones fault on these pages, behind any bulk data, and report a failed read.
  if (context_.config.transport.is_startup_push_enabled && image.generation->IsComplete()) {
    restore_request_.set_resume_pages(
        EncodeResumePages(ImageIndex(image.descriptor.layout()), *image.generation).value_or(""));
  }
  FF_RETURN_IF_ERROR(AdvanceTo(Stage::kRestored));

  std::vector<proto::HostReference> hosts;
  for (const Reservation& reservation : reservations_) {
    if (reservation.stage == Stage::kRestored && hosts.size() < request_.clone_count) {
      hosts.push_back(reservation.candidate.host);
    }
  }
  return hosts;
}

void CloneRecruiter::KeepReservation(const proto::HostReference& host) {
  std::erase_if(reservations_, [&](const Reservation& reservation) {
    return reservation.stage == Stage::kRestored &&
           reservation.candidate.host.name() == host.name();
  });
}

bool CloneRecruiter::IsRestoreRepeated(const proto::HostReference& host) const {
  const auto entry = restore_counts_.find(host.name());
  return entry != restore_counts_.end() && entry->second > 1;
}

absl::Status CloneRecruiter::AdvanceTo(Stage goal) {
  FF_RETURN_IF_ERROR(ListCandidates());
  // Near the deadline, fewer clones are better than a commit that has no time left.
  const TimePoint settle_time =
      Clock::now() + std::min<Duration>((request_.deadline - Clock::now()) / 2, 1s);
  while (!request_.is_cancelled()) {
    Progress progress = MeasureProgress(goal);
    if (progress.arrived_count >= request_.clone_count) return absl::OkStatus();
    if (progress.slow_count > 0) BypassSlowForwarders();
    const size_t active_count =
        progress.arrived_count + progress.pending_count - progress.slow_count;
    if (active_count < request_.clone_count) {
      progress.pending_count += StartReservations(request_.clone_count - active_count);
    }

    const bool has_minimum = progress.arrived_count >= request_.min_clone_count;
    const bool is_expired = Clock::now() >= request_.deadline;
    const bool is_only_slow_pending = progress.pending_count == progress.slow_count;
    if (has_minimum && (progress.pending_count == 0 || is_expired ||
                        (is_only_slow_pending && Clock::now() >= settle_time))) {
      return absl::OkStatus();
    }
    if (is_expired) return DescribeShortage(progress.arrived_count);
    const bool is_stalled = progress.pending_count == progress.slow_count + progress.idle_count;
    if (is_stalled && progress.arrived_count + progress.pending_count < request_.min_clone_count) {
      best_available_count_ = std::max(best_available_count_, progress.arrived_count);
      FF_RETURN_IF_ERROR(RetryAfterShortage());
      continue;
    }
    // With a candidate left, a spare has been asked for each slow host.
    if (candidates_.GetCandidates().empty() && progress.slow_count > 0) ReplaceSlowHosts();
    if (goal == Stage::kRestored) StartRestores();
    client_.Poll(std::min(request_.deadline, Clock::now() + kPollInterval));
  }
  return absl::CancelledError("the fork was cancelled");
}

CloneRecruiter::Progress CloneRecruiter::MeasureProgress(Stage goal) const {
  const TimePoint now = Clock::now();
  Progress progress;
  for (const Reservation& reservation : reservations_) {
    if (reservation.stage >= goal) {
      ++progress.arrived_count;
      continue;
    }
    ++progress.pending_count;
    if (reservation.stage == Stage::kReserved) {
      ++progress.idle_count;
    } else if (IsSlow(reservation, now)) {
      ++progress.slow_count;
    }
  }
  return progress;
}

// Spares add load, so a busy pool must not attract them. A call is compared with the median one.
// Until that is known, calls count as slow only while no answer at all arrives.
bool CloneRecruiter::IsSlow(const Reservation& reservation, TimePoint now) const {
  const bool is_reserving = reservation.stage == Stage::kReserving;
  const std::vector<Duration>& durations = is_reserving ? reserve_durations_ : restore_durations_;
  const size_t median_index = (request_.clone_count - 1) / 2;
  if (durations.size() > median_index) {
    const Duration median = durations[median_index];
    return now - reservation.call_start_time >
           median + std::min<Duration>(2 * median + 50ms, 500ms);
  }
  return now - std::max(reservation.call_start_time, last_answer_time_) >
         (is_reserving ? 400ms + request_.clone_count * 5ms : 2000ms);
}

absl::Status CloneRecruiter::RefillCandidates() {
  FF_ASSIGN_OR_RETURN(Placement placement,
                      PlaceOnLiveHosts(context_, request_.placement, request_.deadline));
  last_refill_time_ = Clock::now();
  const size_t usable_count = placement.candidates.size();
  std::erase_if(placement.candidates, [this](const Candidate& candidate) {
    return std::ranges::any_of(reservations_, [&](const Reservation& reservation) {
      return reservation.candidate.host.name() == candidate.host.name();
    });
  });
  candidates_.Assign(std::move(placement.candidates));
  refusals_.merge(placement.refusals);
  if (usable_count >= request_.min_clone_count) return absl::OkStatus();
  if (Clock::now() - kRegistrationPeriod < context_.registry.GetLastExpiryTime()) {
    return absl::OkStatus();  // AdvanceTo finds the shortage and tries again.
  }
  return absl::ResourceExhaustedError(absl::StrFormat(
      "min_clone_count=%d needs that many usable hosts besides the parent's, and the pool has "
      "%d%s; start more hosts or request fewer clones",
      request_.min_clone_count, usable_count, SummarizeRefusals(refusals_)));
}

// A slow host may never answer, while others have since joined the pool or regained capacity.
void CloneRecruiter::ReplaceSlowHosts() {
  ReconnectSlowHosts();
  if (Clock::now() - kMaxRetryDelay >= last_refill_time_) RefillCandidates().IgnoreError();
}

absl::Status CloneRecruiter::RetryAfterShortage() {
  CancelReservations();
  // Random, so that coordinators that blocked each other do not return together.
  const Duration delay =
      retry_delay_ / 2 + Duration(GenerateRandom<uint64_t>() % retry_delay_.count());
  retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  const TimePoint retry_time = Clock::now() + delay;
  if (retry_time + kMaxRetryDelay / 4 >= request_.deadline) {
    std::this_thread::sleep_until(request_.deadline);
    return DescribeShortage(0);
  }
  std::this_thread::sleep_until(retry_time);
  return RefillCandidates();
}

absl::Status CloneRecruiter::DescribeShortage(size_t available_count) const {
  HostRefusals refusals = refusals_;
  for (const Reservation& reservation : reservations_) {
    if (reservation.stage == Stage::kReserving || reservation.stage == Stage::kRestoring) {
      refusals.emplace(reservation.candidate.host.name(), "no answer before the deadline");
    }
  }
  const bool is_pool_full = std::ranges::any_of(
      refusals, [](const auto& refusal) { return refusal.second.starts_with("short of"); });
  const std::string message = absl::StrFormat(
      "only %d of min_clone_count=%d hosts were available within the timeout%s; add hosts, request "
      "fewer clones or raise timeout_ms",
      std::max(available_count, best_available_count_), request_.min_clone_count,
      SummarizeRefusals(refusals));
  return is_pool_full || reservations_.empty() ? absl::ResourceExhaustedError(message)
                                               : absl::DeadlineExceededError(message);
}

CallTree CloneRecruiter::MakeCallTree() {
  return {client_, context_.config.min_tree_clone_count, request_.deadline + 1s};
}

size_t CloneRecruiter::StartReservations(size_t count) {
  count = std::min(count, candidates_.GetCandidates().size());
  CallTree tree = MakeCallTree();
  for (size_t index = 0; index < count; ++index) AddReservation(tree);
  proto::ReserveCloneRequest request;
  request.set_memory_bytes(request_.memory_bytes);
  request.set_lifetime_ms(
      ToMicroseconds(request_.deadline - Clock::now() + kReservationGracePeriod) / 1000);
  tree.Start(request);
  return count;
}

void CloneRecruiter::BypassSlowForwarders() {
  for (const Reservation& reservation : reservations_) {
    if (IsSlow(reservation, Clock::now())) reservation.call->CallDirectly();
  }
}

// Once for each host, because a host that is merely slow would otherwise never finish a handshake.
void CloneRecruiter::ReconnectSlowHosts() {
  for (auto reservation = reservations_.begin(); reservation != reservations_.end();
       ++reservation) {
    if (reservation->stage != Stage::kReserving || !IsSlow(*reservation, Clock::now()) ||
        std::exchange(reservation->is_connection_checked, true) ||
        !context_.channels.DropConnectingChannel(reservation->candidate.host)) {
      continue;
    }
    reservation->call->RepeatDirectly();
  }
}

void CloneRecruiter::AddReservation(CallTree& tree) {
  const auto reservation =
      reservations_.insert(reservations_.end(), {.candidate = candidates_.TakeNext(),
                                                 .id = ++last_reservation_id,
                                                 .call_start_time = Clock::now()});
  proto::ReserveCloneRequest request;
  request.set_reservation_id(reservation->id);
  // A host may decline only if another can take its place.
  const size_t candidate_count = candidates_.GetCandidates().size();
  const bool may_decline =
      reservation->candidate.prior_decline_count < CandidateQueue::kMaxDeclineCount &&
      candidate_count > 0 && reservations_.size() + candidate_count > request_.clone_count;
  request.set_expected_clone_count(may_decline ? reservation->candidate.clone_count : UINT32_MAX);
  reservation->call = tree.AddCall(
      reservation->candidate.host, kReserveClone, request,
      [this, reservation](const absl::Status& status, const proto::ReserveCloneReply& reply) {
        if (!status.ok() || reply.is_reserved()) {
          FinishCall(reservation, status, Stage::kReserved);
          return;
        }
        candidates_.NoteDecline(std::move(reservation->candidate), reply.clone_count());
        reservations_.erase(reservation);
      });
}

void CloneRecruiter::StartRestores() {
  const auto count_stage = [this](Stage stage) {
    return static_cast<size_t>(std::ranges::count(reservations_, stage, &Reservation::stage));
  };
  // Pages are wasted on a set of hosts that is about to be returned.
  if (count_stage(Stage::kReserved) == 0 ||
      reservations_.size() - count_stage(Stage::kReserving) < request_.min_clone_count) {
    return;
  }

  // A spare that arrived together with the host that it replaces stays unused.
  size_t active_count = count_stage(Stage::kRestored);
  for (const Reservation& reservation : reservations_) {
    active_count += reservation.stage == Stage::kRestoring && !IsSlow(reservation, Clock::now());
  }
  std::vector<ReservationIterator> selected;
  proto::PageGroup group = restore_request_.group();
  for (auto reservation = reservations_.begin(); reservation != reservations_.end();
       ++reservation) {
    if (reservation->stage == Stage::kReserved &&
        active_count + selected.size() < request_.clone_count) {
      reservation->stage = Stage::kRestoring;
      reservation->call_start_time = Clock::now();
      selected.push_back(reservation);
    }
    if (reservation->stage >= Stage::kRestoring)
      *group.add_receivers() = reservation->candidate.host;
  }
  if (selected.empty()) return;

  image_->generation->UpdateGroup(ToPeerGroup(group));
  CallTree tree = MakeCallTree();
  for (const ReservationIterator& reservation : selected) {
    ++restore_counts_[reservation->candidate.host.name()];
    proto::RestoreCloneRequest request;
    request.set_reservation_id(reservation->id);
    reservation->call =
        tree.AddCall(reservation->candidate.host, kRestoreClone, request,
                     [this, reservation](const absl::Status& status, const proto::EmptyReply&) {
                       FinishCall(reservation, status, Stage::kRestored);
                     });
  }
  tree.Start(restore_request_);
}

void CloneRecruiter::FinishCall(ReservationIterator reservation, const absl::Status& status,
                                Stage next_stage) {
  const std::string& host_name = reservation->candidate.host.name();
  if (!status.ok()) {
    refusals_[host_name] = absl::IsUnavailable(status)
                               ? absl::StrCat("unreachable: ", status.message())
                               : std::string(status.message());
    if (!absl::IsResourceExhausted(status)) StartCancellation(*reservation);
    reservations_.erase(reservation);
    return;
  }
  if (next_stage == Stage::kRestored) refusals_.erase(host_name);
  (next_stage == Stage::kReserved ? reserve_durations_ : restore_durations_)
      .push_back(Clock::now() - reservation->call_start_time);
  reservation->stage = next_stage;
  last_answer_time_ = Clock::now();
}

// Best effort: a reservation that is not cancelled expires.
void CloneRecruiter::StartCancellation(const Reservation& reservation) {
  proto::CancelReservationRequest request;
  request.set_reservation_id(reservation.id);
  client_.StartCall(reservation.candidate.host, &Stub::AsyncCancelReservation, request,
                    Clock::now() + kCancellationTimeout,
                    [](const absl::Status&, const proto::EmptyReply&) {});
}

void CloneRecruiter::CancelReservations() {
  client_.CancelCalls();
  for (const Reservation& reservation : reservations_) StartCancellation(reservation);
  reservations_.clear();
  reserve_durations_.clear();
  restore_durations_.clear();
  client_.Drain();
}

}  // namespace flockfork
