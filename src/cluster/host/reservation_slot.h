#pragma once

#include <future>
#include <memory>
#include <optional>

#include "cluster/host/clone_attempt.h"
#include "cluster/host/local_image.h"

namespace flockfork {

// The one clone that a fork can have on this host between ReserveClone and ReleaseClone. Its thread
// ends a reservation that expires or outlives its fork. Thread-safe.
class ReservationSlot {
 public:
  ReservationSlot(const ClusterContext& context, const std::string& fork_id, const ForkView& view,
                  ForkAllocation& allocation, LocalImage& image)
      : context_(context), fork_id_(fork_id), view_(view), allocation_(allocation), image_(image) {}

  // The calls of proto/control.proto.
  absl::StatusOr<proto::ReserveCloneReply> ReserveClone(const proto::ReserveCloneRequest& request);
  absl::Status RestoreClone(const proto::RestoreCloneRequest& request);
  void CancelReservation(uint64_t reservation_id);
  // For a ReserveClone whose caller has gone. No effect if another call has repeated it.
  void AbandonReservation(uint64_t reservation_id);

  // The following do not block.

  // Returns the attempt if it was restored before `assignment_revision`, or else null. The attempt
  // stays counted in the allocation.
  std::shared_ptr<CloneAttempt> TakeRestoredAttempt(int64_t assignment_revision);
  // Reservation IDs increase only within an epoch.
  void NotifyNewEpoch();
  void NotifyStateChange(const ForkState& state);

  void StopThread() { thread_.StopThread(); }

 private:
  struct Reservation {
    uint64_t id = 0;
    TimePoint expiry_time;
    TimePoint check_time;  // For EndReservationOfLostCoordinator.
    // Null until its namespaces exist. Destroying it waits for processes, so no lock may be held.
    std::shared_ptr<CloneAttempt> attempt;
    std::optional<int64_t> restored_revision;  // RestoreCloneRequest.known_revision, on success.
    // A repeated call waits for the outcome of the first. Invalid until that call has arrived.
    std::shared_future<absl::Status> creation_status;
    std::shared_future<absl::Status> restore_status;
    bool is_repeated = false;
  };

  // Returns the outcome of CreateAttempt, which the first thread that waits for it runs. It is
  // invalid if the host declines.
  absl::StatusOr<std::shared_future<absl::Status>> AdmitReservation(
      const proto::ReserveCloneRequest& request, proto::ReserveCloneReply& reply);
  absl::Status CreateAttempt(uint64_t reservation_id);
  absl::Status RestoreAttempt(CloneAttempt& attempt, const proto::RestoreCloneRequest& request,
                              TimePoint deadline);
  void EndReservationIf(absl::FunctionRef<bool(const Reservation&)> predicate, const char* reason);
  void EndReservationOfLostCoordinator();
  TimePoint ExpireReservation();

  const ClusterContext& context_;
  const std::string& fork_id_;
  const ForkView& view_;
  ForkAllocation& allocation_;
  LocalImage& image_;

  // Makes a change of the reservation and its allocation atomic.
  absl::Mutex operation_mutex_;  // Guards no data.
  absl::Mutex mutex_ ABSL_ACQUIRED_AFTER(operation_mutex_);
  // A ReserveClone below it was delayed by its forwarder.
  uint64_t min_reservation_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<Reservation> reservation_ ABSL_GUARDED_BY(mutex_);

  StepThread thread_{"ff-reservation", [this] { return ExpireReservation(); }};
};

}  // namespace flockfork
