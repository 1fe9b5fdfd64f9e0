#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "proto/index.pb.h"
#include "proto/records.pb.h"

namespace flockfork {

// The keys of one fork at one revision of etcd.
struct ForkState {
  proto::ForkRecord record;
  int64_t record_revision = 0;  // 0 if the record does not exist.
  // Indexed by member ID: the parent, then one entry for each of record.clone_hosts(). A member
  // without a key has its default value and revision 0.
  std::vector<proto::MemberRecord> members;
  std::vector<int64_t> member_revisions;
  bool has_coordinator = false;
  // The record existed and no longer does. A watch that starts before the record is created, or
  // after it is removed, reports record_revision 0 and is_removed false.
  bool is_removed = false;
  int64_t revision = 0;

  // True if the fork was committed, whether or not it has finished since.
  bool IsCommitted() const;
  // True if the fork is aborted, finished or removed.
  bool HasEnded() const;
  size_t CountClones(proto::MemberRecord::State state) const;
  // True if the fork stays RUNNING, whatever its clones do, until task_outcome changes.
  bool AwaitsOwner() const;
  // RUNNING until every clone is final, then SUCCEEDED if all succeeded. FAILED if aborted.
  // UNKNOWN instead of FAILED if the outcome of its task queue may have been lost.
  proto::ForkSummary::State GetOverallState() const;
};

// Returns the lowest ID of a clone that is not final.
std::optional<uint32_t> FindRunningClone(const ForkState& state);

// True in the phases before the commit or the abort.
bool IsLaunching(const proto::ForkRecord& record);

// NO_TASK_OUTCOME is neither pending nor final.
bool IsTaskOutcomePending(const proto::ForkRecord& record);
bool IsTaskOutcomeFinal(const proto::ForkRecord& record);

// True if the fork's standalone queue can have an outcome that is missing from `record`, because
// tasks do not need etcd.
bool MayLackTaskOutcome(const proto::ForkRecord& record);

// Replaces a pending task_outcome with that of an owner that has failed. Returns false if none is
// pending.
bool AbandonTaskOutcome(proto::ForkRecord& record);

inline bool IsKilledByRequest(const proto::ForkRecord& record) {
  return record.is_killed() && record.kill_cause() == proto::ForkRecord::KILL_REQUEST;
}

// True if the fork is killed, but its clones that have exited still commit their standard output.
inline bool SparesExitedClones(const proto::ForkRecord& record) {
  return record.stdout_is_result() && record.kill_cause() == proto::ForkRecord::TASK_QUEUE_ENDED;
}

// The abort_reason that the janitor writes.
inline constexpr char kParentHostLossReason[] = "the parent's host was lost before the commit";

// The abort_reason of a queued fork that has lost its image.
inline constexpr char kSnapshotLossReason[] =
    "the parent's snapshot process was killed before the clones started, possibly by the OOM "
    "killer";

// Returns Cancelled with the abort_reason of `record`.
absl::Status MakeAbortError(const proto::ForkRecord& record);

// Returns the state right after `record` was written at `revision`: no member has a key yet.
ForkState MakeInitialState(const proto::ForkRecord& record, int64_t revision);

}  // namespace flockfork
