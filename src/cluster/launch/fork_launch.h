// One call of ff_fork, from the capture to the commit of the member list.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "base/peer_identity.h"
#include "checkpoint/snapshot.h"
#include "cluster/guest_process.h"
#include "cluster/host/fork_table.h"
#include "cluster/launch/clone_recruiter.h"
#include "cluster/launch/fork_request.h"

namespace flockfork {

// Call Prepare, then Commit if it succeeded. The destructor returns unused reservations, which may
// take a moment, so answer a successful guest first.
class ForkLaunch {
 public:
  ForkLaunch(const ClusterContext& context, ForkTable& table, const PeerIdentity& guest,
             ForkRequest request);

  const std::string& GetForkId() const { return record_.fork_id(); }

  // Captures the guest, which runs its checkpoint agent on `connection_fd`, while it reserves
  // hosts. Then restores the clones. After a failure no commit is possible.
  absl::Status Prepare(int connection_fd, const std::function<bool()>& is_abandoned);

  // Ends a prepared fork in place of Commit. Returns `status`.
  absl::Status Abort(absl::Status status);

  // Writes the member list and hands the fork to its coordinator. Returns the parent. Fails
  // only once a commit is impossible, which can take as long as etcd has no quorum.
  absl::StatusOr<MemberIdentity> Commit();

 private:
  absl::StatusOr<std::unique_ptr<Snapshot>> CaptureGuest(int connection_fd);
  absl::Status ListCandidates(const std::function<bool()>& is_cancelled);
  absl::Status OpenImage(std::unique_ptr<Snapshot> snapshot, const proto::PageGroup& group);
  absl::Status PrepareClones(int connection_fd, const std::function<bool()>& is_abandoned);
  absl::StatusOr<int64_t> WriteRecord(const proto::ForkRecord& record, int64_t expected_revision,
                                      TimePoint deadline) const;
  void NoteStep(const char* name);
  absl::Status ReportFailure(absl::Status status) const;

  const ClusterContext& context_;
  ForkTable& table_;
  const PeerIdentity guest_;
  const ForkRequest request_;
  const TimePoint call_time_ = Clock::now();
  const TimePoint deadline_;

  std::string timeline_;  // The time of each completed step since the call, for the log.
  proto::ForkRecord record_;
  int64_t record_revision_ = 0;
  UniqueFd guest_pidfd_;
  uint64_t memory_bytes_ = 0;
  uint64_t affinity_key_ = 0;
  std::shared_ptr<void> namespace_hold_;
  std::shared_ptr<const ForkImage> image_;
  std::atomic<bool> has_capture_failed_ = false;
  std::optional<CloneRecruiter> recruiter_;
};

MemberIdentity GetParentIdentity(const proto::ForkRecord& record);

// Settles the outcome of a fork whose commit may be in flight: aborts it unless it is committed.
// Returns its state if it is committed, Aborted if it never will be, or Unavailable.
absl::StatusOr<ForkState> ResolveFork(ForkStore& forks, const std::string& fork_id,
                                      const std::string& abort_reason, TimePoint deadline);

}  // namespace flockfork
