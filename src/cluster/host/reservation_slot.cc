#include "cluster/host/reservation_slot.h"

#include <utility>

#include "base/status.h"
#include "metrics/metrics.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

constexpr Duration kCoordinatorCheckInterval = 1s;

}  // namespace

absl::StatusOr<proto::ReserveCloneReply> ReservationSlot::ReserveClone(
    const proto::ReserveCloneRequest& request) {
  FF_RETURN_IF_ERROR(AddContext(context_.results.CheckDiskSpace(), "short of disk"));
  proto::ReserveCloneReply reply;
  FF_ASSIGN_OR_RETURN(const auto creation_status, AdmitReservation(request, reply));
  if (!creation_status.valid()) return reply;
  FF_RETURN_IF_ERROR(creation_status.get());
  reply.set_is_reserved(true);
  return reply;
}

absl::StatusOr<std::shared_future<absl::Status>> ReservationSlot::AdmitReservation(
    const proto::ReserveCloneRequest& request, proto::ReserveCloneReply& reply) {
  const uint64_t id = request.reservation_id();
  const TimePoint expiry_time = Clock::now() + std::chrono::milliseconds(request.lifetime_ms());
  std::optional<Reservation> replaced;
  const absl::MutexLock operation_lock(&operation_mutex_);
  {
    const absl::MutexLock lock(&mutex_);
    if (id < min_reservation_id_) return absl::AbortedError("the reservation is superseded");
    min_reservation_id_ = id;
    if (reservation_ && reservation_->id == id) {
      reservation_->is_repeated = true;
      return reservation_->creation_status;
    }
    replaced.swap(reservation_);
  }
  if (replaced && replaced->attempt != nullptr) replaced->attempt->Kill({"reservation replaced"});

  const absl::Status admission = allocation_.TryUpdateUsage([&](ForkUsage& usage) {
    usage.demand = {.core_count = request.core_count(),
                    .memory_bytes = request.clone_memory_bytes(),
                    .image_bytes = std::max(usage.demand.image_bytes, request.memory_bytes()),
                    .parent_key = request.parent_key()};
    if (!replaced) ++usage.clone_count;
  });
  if (admission.ok()) reply.set_clone_count(std::max(context_.admission.CountLiveClones(), 1U) - 1);
  if (!admission.ok() || reply.clone_count() > request.expected_clone_count()) {
    if (admission.ok() || replaced) allocation_.RemoveClone();
    GetMetrics().reservations_refused.Increment();
    FF_RETURN_IF_ERROR(admission);
    return std::shared_future<absl::Status>();
  }

  const absl::MutexLock lock(&mutex_);
  reservation_ = {.id = id,
                  .expiry_time = expiry_time,
                  .check_time = Clock::now() + kCoordinatorCheckInterval,
                  .creation_status =
                      std::async(std::launch::deferred, &ReservationSlot::CreateAttempt, this, id)};
  thread_.RequestStep();
  return reservation_->creation_status;
}

absl::Status ReservationSlot::CreateAttempt(uint64_t reservation_id) {
  const auto is_pending = [&](const Reservation& reservation) {
    return reservation.id == reservation_id && reservation.attempt == nullptr;
  };
  auto attempt = CloneAttempt::Create(context_, fork_id_);
  if (!attempt.ok()) {
    EndReservationIf(is_pending, "reservation failed");
    // No step so far depends on the fork, so the host is the cause, as with a full disk.
    return absl::ResourceExhaustedError(attempt.status().message());
  }
  const absl::MutexLock lock(&mutex_);
  if (!reservation_ || !is_pending(*reservation_)) {
    return absl::AbortedError("the reservation was cancelled");
  }
  reservation_->attempt = *std::move(attempt);
  return absl::OkStatus();
}

absl::Status ReservationSlot::RestoreClone(const proto::RestoreCloneRequest& request) {
  std::promise<absl::Status> promise;
  Reservation reservation;
  {
    const absl::MutexLock lock(&mutex_);
    if (!reservation_ || reservation_->id != request.reservation_id() ||
        reservation_->attempt == nullptr) {
      return absl::AbortedError("the reservation has expired");
    }
    reservation = *reservation_;
    if (!reservation.restore_status.valid()) reservation_->restore_status = promise.get_future();
  }
  if (reservation.restore_status.valid()) return reservation.restore_status.get();
  absl::Status status = RestoreAttempt(*reservation.attempt, request, reservation.expiry_time);
  promise.set_value(status);
  return status;
}

absl::Status ReservationSlot::RestoreAttempt(CloneAttempt& attempt,
                                             const proto::RestoreCloneRequest& request,
                                             TimePoint deadline) {
  FF_RETURN_IF_ERROR(allocation_.TryUpdateUsage([&](ForkUsage& usage) {
    usage.demand.image_bytes =
        std::max(usage.demand.image_bytes, request.generation().memory_bytes());
  }));
  FF_RETURN_IF_ERROR(image_.OpenImage(request.generation(), request.group()));
  FF_RETURN_IF_ERROR(allocation_.ChargeOpenImage(*image_.GetImage()->generation));
  FF_RETURN_IF_ERROR(
      AddContext(attempt.RestoreProcess(image_.GetImage(), request, deadline), "restore failed"));
  const absl::MutexLock lock(&mutex_);
  if (!reservation_ || reservation_->attempt.get() != &attempt) {
    return absl::AbortedError("the reservation was cancelled");
  }
  reservation_->restored_revision = request.known_revision();
  return absl::OkStatus();
}

void ReservationSlot::CancelReservation(uint64_t reservation_id) {
  {
    const absl::MutexLock lock(&mutex_);
    min_reservation_id_ = std::max(min_reservation_id_, reservation_id + 1);
  }
  EndReservationIf([&](const Reservation& reservation) { return reservation.id == reservation_id; },
                   "reservation cancelled");
}

void ReservationSlot::AbandonReservation(uint64_t reservation_id) {
  const auto is_abandoned = [&](const Reservation& reservation) {
    return reservation.id == reservation_id && !reservation.is_repeated;
  };
  EndReservationIf(is_abandoned, "reservation cancelled");
}

std::shared_ptr<CloneAttempt> ReservationSlot::TakeRestoredAttempt(int64_t assignment_revision) {
  const absl::MutexLock lock(&mutex_);
  if (!reservation_ || !reservation_->restored_revision ||
      assignment_revision <= *reservation_->restored_revision) {
    return nullptr;
  }
  min_reservation_id_ = std::max(min_reservation_id_, reservation_->id + 1);
  return std::exchange(reservation_, std::nullopt)->attempt;
}

void ReservationSlot::NotifyNewEpoch() {
  const absl::MutexLock lock(&mutex_);
  min_reservation_id_ = 0;
}

void ReservationSlot::NotifyStateChange(const ForkState& state) {
  const absl::MutexLock lock(&mutex_);
  if (reservation_ && state.HasEnded()) thread_.RequestStep();
}

void ReservationSlot::EndReservationIf(absl::FunctionRef<bool(const Reservation&)> predicate,
                                       const char* reason) {
  std::optional<Reservation> ended;
  const absl::MutexLock operation_lock(&operation_mutex_);
  {
    const absl::MutexLock lock(&mutex_);
    if (!reservation_ || !predicate(*reservation_)) return;
    ended.swap(reservation_);
  }
  if (ended->attempt != nullptr) ended->attempt->Kill({reason});
  allocation_.RemoveClone();
}

// Queued forks wait for this host. A restored clone stays until the fork ends, because a commit may
// still list it.
void ReservationSlot::EndReservationOfLostCoordinator() {
  absl::ReleasableMutexLock lock(&mutex_);
  if (!reservation_ || Clock::now() < reservation_->check_time) return;
  reservation_->check_time = Clock::now() + kCoordinatorCheckInterval;
  const uint64_t id = reservation_->id;
  lock.Release();
  const auto state =
      context_.forks.ReadMember(fork_id_, kParentId, Clock::now() + kCoordinatorCheckInterval);
  if (!state.ok() || state->has_coordinator) return;
  const auto is_obsolete = [&](const Reservation& reservation) {
    return reservation.id == id && (state->HasEnded() || !reservation.restore_status.valid());
  };
  EndReservationIf(is_obsolete, "coordinator lost");
}

TimePoint ReservationSlot::ExpireReservation() {
  EndReservationOfLostCoordinator();
  const bool has_ended = view_.GetState()->HasEnded();
  const auto has_expired = [&](const Reservation& reservation) {
    return has_ended || Clock::now() >= reservation.expiry_time;
  };
  EndReservationIf(has_expired, "reservation expired");
  const absl::MutexLock lock(&mutex_);
  return reservation_ ? std::min(reservation_->expiry_time, reservation_->check_time)
                      : TimePoint::max();
}

}  // namespace flockfork
