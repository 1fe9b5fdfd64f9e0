// One call of ff_fork, from the capture to the commit of the member list.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "checkpoint/snapshot.h"
#include "cluster/guest_process.h"
#include "cluster/host/fork_table.h"
#include "cluster/launch/clone_provisioner.h"
#include "cluster/launch/fork_request.h"
#include "cluster/launch/grant_waiter.h"
#include "cluster/launch/monitored_page_source.h"
#include "cluster/launch/task_source_probe.h"

namespace flockfork {

// RunSequence has the steps in order. The destructor returns unused reservations.
class ForkLaunch {
 public:
  struct GuestChannel {
    int fd = -1;  // The guest runs its checkpoint agent on it.
    std::function<bool()> is_abandoned;
    // A guest that does not get this notice reports failure, so an error prevents the commit.
    std::function<absl::Status()> announce_commit;
    // Makes the guest's call succeed. The launch does not use the channel afterwards.
    std::function<void(const MemberIdentity& parent)> return_to_parent;
    // Makes the guest's call fail, with the same effect on the channel.
    std::function<void(const absl::Status& error)> report_failure;
  };

  ForkLaunch(const ClusterContext& context, ForkTable& table, const GuestProcess& guest,
             ForkRequest request);

  const std::string& GetForkId() const { return record_.fork_id(); }

  // Reports a failure only once a commit is impossible, which can take as
  // long as etcd has no quorum. The call of an elastic fork succeeds before its launch ends. Call
  // it once.
  void LaunchFork(const GuestChannel& channel);

 private:
  absl::Status RunSequence(const GuestChannel& channel);
  absl::Status InspectGuest();
  absl::StatusOr<std::unique_ptr<Snapshot>> CaptureGuest(int connection_fd);
  absl::StatusOr<std::vector<proto::HostReference>> PlaceClones();
  absl::Status CreateRecord(std::span<const proto::HostReference> preferred_hosts, bool is_placed);
  void AttachParent();
  void ReturnToParent(const GuestChannel& channel);
  absl::StatusOr<ForkState> StartClones(const GuestChannel& channel, const proto::PageGroup& group);
  absl::Status WaitForAdmission(const absl::Status& failure);
  TimePoint GetQueueDeadline() const;
  bool IsReservationOverdue() const;
  absl::Status DescribeQueueTimeout() const;
  void RecordQueuedPhase(TimePoint deadline);
  absl::Status CheckCancellation() const;
  absl::Status OpenImage(const proto::PageGroup& group);
  absl::StatusOr<ForkState> CommitMembers(std::span<const proto::HostReference> hosts);
  absl::StatusOr<ForkState> ResolveCommit(const absl::Status& failure);
  void StartCoordinator(ForkState state);
  void AbortFork(const absl::Status& cause, const GuestChannel& channel);

  absl::StatusOr<int64_t> WriteRecord(const proto::ForkRecord& record, int64_t expected_revision,
                                      TimePoint deadline) const;
  void RecordStep(const char* name);

  const ClusterContext& context_;
  ForkTable& table_;
  const GuestProcess guest_;
  const ForkRequest request_;
  const TimePoint call_time_ = Clock::now();
  const Duration timeout_;
  TimePoint admission_time_ = call_time_;
  TimePoint deadline_;  // Of the capture, and of the current attempt to start the clones.
  const std::string generation_id_;

  std::string timeline_;  // The time of each completed step since the call, for the log.
  proto::ForkRecord record_;
  bool may_have_record_ = false;  // A creation that has timed out can have taken effect.
  int64_t record_revision_ = 0;
  int64_t queued_lease_id_ = 0;  // Of the last write with the phase QUEUED.
  proto::TaskSource task_source_;
  uint64_t memory_bytes_ = 0;
  uint64_t affinity_key_ = 0;
  proto::ImageDelta delta_;
  Duration delta_duration_{};
  std::shared_ptr<CloneAttempt> enclosing_attempt_;  // Set if the guest is a clone.
  std::shared_ptr<void> namespace_hold_;
  const MonitoredPageSource* page_source_ = nullptr;  // Owned by image_.
  std::unique_ptr<Snapshot> snapshot_;                // Until image_ is opened.
  std::shared_ptr<const PageOrigins> origins_;
  std::shared_ptr<const ForkImage> image_;
  ForkParticipant::Reference participant_;
  std::function<bool()> is_abandoned_;
  std::atomic<bool> has_returned_ = false;
  std::optional<GrantWaiter> grant_waiter_;
  std::optional<TaskSourceProbe> source_probe_;
  std::atomic<bool> has_capture_failed_ = false;
  std::optional<CloneProvisioner> provisioner_;
};

}  // namespace flockfork
