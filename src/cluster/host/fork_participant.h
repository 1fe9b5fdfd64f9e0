// One host's share of one fork. docs/architecture.md lists its roles and their threads.
#pragma once

#include <memory>
#include <optional>

#include "cluster/coordinator/coordinator_driver.h"
#include "cluster/host/attempt_set.h"
#include "cluster/host/parent_member.h"
#include "cluster/host/reservation_slot.h"
#include "cluster/host/standby_role.h"
#include "store/fork_store.h"

namespace flockfork {

// Passes calls and changes of the fork's records to the roles, and ends when no role is left.
// Thread-safe. Heartbeats, lookups and the etcd watcher take only locks under which nothing blocks,
// so a slow operation of one role delays none of them.
class ForkParticipant : public std::enable_shared_from_this<ForkParticipant> {
 public:
  // Keeps the participant from ending, and its image open, for as long as it exists.
  using Reference = std::shared_ptr<ForkParticipant>;

  ForkParticipant(const ClusterContext& context, std::string fork_id);

  const std::string& GetForkId() const { return fork_id_; }
  SharedForkState GetForkState() const { return view_->GetState(); }
  // Returns null if the participant is ending.
  Reference AcquireReference();
  // The participant's thread. Returns when the participant has ended and released everything.
  void RunUntilEnd();

  // The calls of proto/control.proto. Hold a Reference during each.
  absl::Status CheckEpoch(uint64_t epoch);
  absl::StatusOr<proto::ReserveCloneReply> ReserveClone(const proto::ReserveCloneRequest& request) {
    return reservation_.ReserveClone(request);
  }
  absl::Status RestoreClone(const proto::RestoreCloneRequest& request);
  absl::Status ReleaseClone(const proto::ReleaseCloneRequest& request);
  absl::Status HandleHeartbeat(const proto::HeartbeatRequest& request);
  void CancelReservation(uint64_t id) { reservation_.CancelReservation(id); }
  void AbandonReservation(uint64_t id) { reservation_.AbandonReservation(id); }
  absl::Status PrepareStandby(const proto::PrepareStandbyRequest& request) {
    return standby_.PrepareStandby(request);
  }

  // Makes this host the first coordinator of the fork that `state` describes at its commit.
  struct CommittedFork {
    ForkState state;
    std::shared_ptr<const ForkImage> image;
    std::shared_ptr<void> namespace_hold;  // Set if the parent is a clone.
    TimePoint call_time;
  };
  void AdoptFork(CommittedFork fork);
  // Makes `process` member 0 on this host until CloseParent or its exit.
  void AttachParent(const GuestProcess& process, const MemberIdentity& identity);
  void CloseParent();
  // States that the fork will never be committed, which can precede the abort in etcd.
  void RecordLaunchFailure(std::string abort_reason);
  std::optional<std::string> GetLaunchFailure() const;
  // No effect unless `process` is the parent.
  void RecordParentExitStatus(const GuestProcess& process, int exit_status);
  // True if the parent holds its handle on this host, and has or can get a result to read.
  bool HasUnreadResult() const;

  // These two return null if there is no such member on this host.
  std::shared_ptr<LocalMember> FindMemberByProcess(const GuestProcess& process) const;
  std::shared_ptr<LocalMember> FindMember(const proto::MemberAttempt& member) const;
  const AttemptSet& GetAttempts() const { return attempts_; }

 private:
  // Any thread.
  absl::Status StartAttempt(const proto::ReleaseCloneRequest& request);
  absl::Status ApplyStateUpdate(const proto::ForkStateUpdate& update);
  void ApplyState(ForkState update);

  // The participant's thread.
  TimePoint GetWatchStartTime() const;
  void UpdateCoordinatorDriver(const ForkState& state);
  bool IsOnlyHelpingColdHost(const ForkState& state) const;
  bool ReleaseEndedRoles(const ForkState& state);

  const ClusterContext& context_;
  const std::string fork_id_;
  const std::shared_ptr<WakeEvent> wake_event_;  // The view can outlive the participant.
  const std::shared_ptr<ForkView> view_;

  ForkAllocation allocation_{context_.admission, [this] { wake_event_->Notify(); }};
  LocalImage image_{context_, *view_, allocation_};
  StandbyRole standby_{context_, *view_, allocation_, image_};
  ReservationSlot reservation_{context_, fork_id_, *view_, allocation_, image_};
  AttemptSet attempts_{allocation_};

  // Held while an attempt moves from reservation_ to attempts_.
  absl::Mutex release_mutex_;  // Guards no data.
  mutable absl::Mutex mutex_ ABSL_ACQUIRED_AFTER(release_mutex_);
  int reference_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_ending_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<std::string> abort_reason_ ABSL_GUARDED_BY(mutex_);
  uint64_t highest_epoch_ ABSL_GUARDED_BY(mutex_) = 0;
  // Postponed by each heartbeat.
  std::optional<TimePoint> watch_start_time_ ABSL_GUARDED_BY(mutex_);
  std::optional<TimePoint> call_time_ ABSL_GUARDED_BY(mutex_);  // Set on the parent's host.
  std::shared_ptr<void> namespace_hold_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<ParentMember> parent_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<CoordinatorDriver> coordinator_driver_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
