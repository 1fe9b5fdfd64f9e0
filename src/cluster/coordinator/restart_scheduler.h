// Finds new hosts for the clones that have none.
#pragma once

#include <map>
#include <vector>

#include "cluster/coordinator/coordinator_io.h"
#include "cluster/coordinator/record_writer.h"
#include "cluster/member/member_rules.h"

namespace flockfork {

// Returns the request for `clone_count` clones on hosts that have none of `state`.
CoordinatorIo::RestartRequest MakeRestartRequest(const CoordinatorOptions& options,
                                                 const ForkState& state, uint32_t clone_count,
                                                 TimePoint now);

// Works in rounds: it restores one clone for each unplaced ID, and then assigns the IDs to those
// hosts in the store. A clone fails if a round fails after its restart timeout, except that an
// elastic fork waits for capacity. Not thread-safe.
class RestartScheduler {
 public:
  RestartScheduler(const CoordinatorOptions& options, CoordinatorIo& io, RecordWriter& writer)
      : options_(options), io_(io), writer_(writer) {}

  // Requests the writes that result from the latest round.
  void RecordRoundOutcome(const ForkState& state, TimePoint now);
  void StartRoundIfDue(const ForkState& state, TimePoint now);
  // Excludes the hosts that a suspended clone with one attempt left must avoid, if others remain.
  PlacementRequest MakeResumptionPlacement(const ForkState& state) const;
  // Starts a round for the first `request.clone_count` suspended clones. No round may be active.
  // If the granted hosts cannot restore them, they are restarted like lost clones.
  void ResumeClones(const ForkState& state, CoordinatorIo::RestartRequest request,
                    CoordinatorIo::Callback<absl::StatusOr<CoordinatorIo::HostList>> on_restore);
  // Fails the clones that wait for a host.
  void CancelRestarts(const ForkState& state, const std::string& reason, TimePoint now);
  bool IsRoundActive() const { return is_restoring_ || !assignments_.empty(); }

 private:
  struct AttemptId {
    auto operator<=>(const AttemptId&) const = default;

    uint32_t clone_id = 0;
    uint32_t attempt = 0;
  };

  static bool NeedsHost(const ForkState& state, AttemptId id);
  static bool NeedsRestart(const ForkState& state, AttemptId id) {
    return NeedsHost(state, id) && !IsSuspended(state.record, state.members[id.clone_id]);
  }
  static std::vector<AttemptId> ListSuspendedClones(const ForkState& state);
  void HandleRestoreOutcome(const absl::StatusOr<CoordinatorIo::HostList>& hosts, TimePoint now);
  void WriteAssignments(const ForkState& state, TimePoint now);
  void FailOverdueClones(const ForkState& state, TimePoint now);

  const CoordinatorOptions& options_;
  CoordinatorIo& io_;
  RecordWriter& writer_;

  std::map<AttemptId, TimePoint> unplaced_since_;  // The attempts of the latest round.
  // For the queue, which must not hold the hosts that the latest round has avoided.
  PlacementRequest waiting_placement_ = options_.placement;
  bool is_restoring_ = false;
  bool lacks_capacity_ = false;
  absl::Status restore_status_;
  TimePoint restore_end_time_;
  std::optional<TimePoint>
      failing_since_;  // Since then, every round has failed in spite of capacity.
  std::map<AttemptId, proto::HostReference> assignments_;
};

}  // namespace flockfork
