// One host's share of one fork: its clones, its copy of the image, and its duty to coordinate.
#pragma once

#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "cluster/coordinator/coordinator.h"
#include "cluster/coordinator/succession.h"
#include "cluster/host/admission.h"
#include "cluster/host/clone_attempt.h"
#include "cluster/start_priority.h"
#include "store/fork_store.h"

namespace flockfork {

// Follows the fork's records on a thread of its own: it kills fenced attempts, keeps the page group
// current, and coordinates whenever the record names this host or nobody else does. It ends when no
// role is left. Thread-safe.
class ForkParticipant : public std::enable_shared_from_this<ForkParticipant> {
 public:
  // Keeps the participant from ending for as long as it exists.
  using Pin = std::shared_ptr<ForkParticipant>;

  ForkParticipant(const ClusterContext& context, std::string fork_id);

  // Returns null if the participant is ending.
  Pin AcquirePin();
  // Returns when the participant has ended and released everything.
  void Run();

  // The calls of proto/control.proto. Hold a Pin during each.
  absl::Status CheckEpoch(uint64_t epoch);
  absl::StatusOr<proto::ReserveCloneReply> ReserveClone(const proto::ReserveCloneRequest& request);
  absl::Status RestoreClone(const proto::RestoreCloneRequest& request);
  absl::Status ReleaseClone(const proto::ReleaseCloneRequest& request);
  absl::Status HandleHeartbeat(const proto::HeartbeatRequest& request);
  void CancelReservation(uint64_t reservation_id);
  // For a ReserveClone whose caller has gone. No effect if another call has repeated it.
  void AbandonReservation(uint64_t reservation_id);
  absl::Status PrepareStandby(const proto::PrepareStandbyRequest& request);

  // Makes this host the first coordinator of the fork that `state` describes at its commit.
  struct CommittedFork {
    ForkState state;
    std::shared_ptr<const ForkImage> image;
    std::shared_ptr<void> namespace_hold;  // Set if the parent is a clone.
    TimePoint call_time;
  };
  void AdoptFork(CommittedFork fork);
  // Makes the parent a member on this host until CloseParent or the exit of `pidfd`'s process.
  void AttachParent(pid_t pid, UniqueFd pidfd, const MemberIdentity& identity);
  void CloseParent();

  // These three return null if there is no such member on this host.
  std::shared_ptr<LocalMember> FindMemberByPid(pid_t pid) const;
  std::shared_ptr<LocalMember> FindMember(const proto::MemberAttempt& member) const;
  std::shared_ptr<CloneAttempt> FindAttempt(const proto::MemberAttempt& clone) const;
  // Returns the attempt in whose PID namespace `pid` runs, or null.
  std::shared_ptr<CloneAttempt> FindEnclosingAttempt(pid_t pid) const;

 private:
  struct Reservation {
    uint64_t id = 0;
    TimePoint expiry_time;
    std::shared_ptr<CloneAttempt> attempt;
    std::optional<int64_t> restored_revision;  // RestoreCloneRequest.known_revision, on success.
    // A repeated call waits for the outcome of the first. Invalid until that call has arrived.
    std::shared_future<absl::Status> shell_status;
    std::shared_future<absl::Status> restore_status;
    bool is_repeated = false;
  };

  struct Parent {
    pid_t pid = 0;
    UniqueFd pidfd;
    std::shared_ptr<LocalMember> member;
    std::optional<AttemptOutcome> outcome;  // Set once it has exited or closed its handle.
  };

  // The participant's thread.
  void WaitForEvent();
  void UpdateWatch();
  void EndPriorityBoosts();
  void RecordParentProgress();
  void RecordCompleteCopy(const ForkState& state);
  void Coordinate(const ForkState& state);
  bool TryRetire(const ForkState& state);

  // Any thread.
  void Wake();
  absl::Status CreateShell(uint64_t reservation_id);
  absl::Status RestoreAttempt(const Reservation& reservation,
                              const proto::RestoreCloneRequest& request);
  absl::Status StartAttempt(const proto::ReleaseCloneRequest& request);
  absl::Status ApplyStateUpdate(const proto::ForkStateUpdate& update);
  void ApplyState(ForkState update);
  void SuperviseAttempt(std::shared_ptr<CloneAttempt> attempt);
  std::shared_ptr<const ForkImage> GetImage() const;

  // These require mutex_.
  absl::Status OpenImage(const proto::GenerationSpec& spec, const proto::PageGroup& group);
  void UpdatePageGroup(proto::PageGroup group);
  // The caller destroys the result after releasing mutex_, since that waits for processes.
  std::optional<Reservation> TakeReservation(const char* reason);
  Resources GetDemand() const;

  const ClusterContext& context_;
  const std::string fork_id_;
  const std::shared_ptr<const UniqueFd> wake_event_;  // The view can outlive the participant.
  const std::shared_ptr<ForkView> view_;

  mutable std::mutex mutex_;
  int pin_count_ = 0;
  bool is_retired_ = false;
  uint64_t highest_epoch_ = 0;
  uint64_t min_reservation_id_ = 0;  // A ReserveClone below it was delayed by its forwarder.
  uint64_t image_memory_bytes_ = 0;
  Admission::Allocation allocation_;
  std::shared_ptr<const ForkImage> image_;
  std::shared_ptr<void> namespace_hold_;
  std::optional<TimePoint> call_time_;            // Set on the parent's host.
  std::optional<TimePoint> watch_start_time_;     // Postponed by each heartbeat.
  std::optional<TimePoint> standby_expiry_time_;  // Extended while the record lists this host.
  bool is_standby_copy_on_disk_ = false;          // For lack of memory beside this host's clone.
  std::optional<SessionPriorityBoost> first_step_boost_;  // The first step releases the clones.
  std::optional<Reservation> reservation_;
  std::list<std::shared_ptr<CloneAttempt>> attempts_;  // Released, and not yet recorded as exited.
  std::optional<Parent> parent_;

  // Used by the participant's thread only.
  std::unique_ptr<ForkWatch> watch_;
  std::unique_ptr<Coordinator> coordinator_;
  Succession succession_{context_, *view_};
};

}  // namespace flockfork
