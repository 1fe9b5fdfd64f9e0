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

namespace flockfork {

// RunSequence has the steps in order. The destructor returns unused reservations, which may take a
// moment, so answer a successful guest first.
class ForkLaunch {
 public:
  struct GuestChannel {
    int fd = -1;  // The guest runs its checkpoint agent on it.
    std::function<bool()> is_abandoned;
    // A guest that does not get this notice reports failure, so an error prevents the commit.
    std::function<absl::Status()> announce_commit;
  };

  ForkLaunch(const ClusterContext& context, ForkTable& table, const GuestProcess& guest,
             ForkRequest request);

  const std::string& GetForkId() const { return record_.fork_id(); }

  // Returns the parent of the committed fork. Fails only once a commit is impossible, which can
  // take as long as etcd has no quorum. Call it once.
  absl::StatusOr<MemberIdentity> LaunchFork(const GuestChannel& channel);

 private:
  absl::StatusOr<MemberIdentity> RunSequence(const GuestChannel& channel);
  absl::Status InspectGuest();
  absl::StatusOr<std::unique_ptr<Snapshot>> CaptureGuest(int connection_fd);
  absl::StatusOr<std::vector<proto::HostReference>> PlaceClones(
      const std::function<bool()>& is_abandoned);
  absl::Status CreateRecord(std::span<const proto::HostReference> preferred_hosts);
  absl::Status OpenImage(std::unique_ptr<Snapshot> snapshot, const proto::PageGroup& group);
  absl::StatusOr<ForkState> CommitMembers(std::span<const proto::HostReference> hosts);
  MemberIdentity StartCoordinator(ForkState state);
  void AbortFork(const absl::Status& cause);

  absl::StatusOr<int64_t> WriteRecord(const proto::ForkRecord& record, int64_t expected_revision,
                                      TimePoint deadline) const;
  void NoteStep(const char* name);

  const ClusterContext& context_;
  ForkTable& table_;
  const GuestProcess guest_;
  const ForkRequest request_;
  const TimePoint call_time_ = Clock::now();
  const TimePoint deadline_;
  const std::string generation_id_;

  std::string timeline_;  // The time of each completed step since the call, for the log.
  proto::ForkRecord record_;
  int64_t record_revision_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t affinity_key_ = 0;
  proto::ImageDelta delta_;
  Duration delta_duration_{};
  std::shared_ptr<CloneAttempt> enclosing_attempt_;  // Set if the guest is a clone.
  std::shared_ptr<void> namespace_hold_;
  std::shared_ptr<const ForkImage> image_;
  std::atomic<bool> has_capture_failed_ = false;
  std::optional<CloneProvisioner> provisioner_;
};

MemberIdentity GetParentIdentity(const proto::ForkRecord& record);

// Decides the outcome of a fork whose commit may be in flight: aborts it unless it is committed.
// Returns its state if it is committed, Aborted if it never will be, or Unavailable.
absl::StatusOr<ForkState> ResolveFork(ForkStore& forks, const std::string& fork_id,
                                      const std::string& abort_reason, TimePoint deadline);

}  // namespace flockfork
