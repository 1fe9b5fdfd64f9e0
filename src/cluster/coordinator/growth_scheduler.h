// Adds clones to an elastic fork.
#pragma once

#include <optional>

#include "cluster/coordinator/coordinator_io.h"
#include "cluster/coordinator/restart_scheduler.h"

namespace flockfork {

// Bounds the size of a fork record. A fork that could reach it keeps its idle clones.
inline constexpr int kMaxElasticCloneId = 1024;

// Asks the fork's task queue how many clones it can use, and the pool's queue how many hosts the
// fork may take. A round restores that many clones, and then appends their hosts to the fork record
// in one write. While clones are suspended, it resumes those instead. Not thread-safe. See
// journal/elastic-forks.md.
class GrowthScheduler {
 public:
  GrowthScheduler(const CoordinatorOptions& options, CoordinatorIo& io, RestartScheduler& restarts)
      : options_(options), io_(io), restarts_(restarts) {}

  void UpdateDemand(const ForkState& state, TimePoint now);
  void StartRoundIfDue(const ForkState& state, TimePoint now);
  // Adds the clones of the current round to `record`, the successor of that of `state`, or ends the
  // round. No write of the fork record may be pending.
  void AppendClones(const ForkState& state, proto::ForkRecord& record, TimePoint now);
  bool IsRoundActive() const { return round_.has_value(); }
  bool HasTaskQueueEnded() const { return demand_.has_ended(); }

 private:
  struct Round {
    int previous_clone_count = 0;
    uint32_t intended_count = 0;
    CoordinatorIo::HostList hosts;  // Empty until their clones are restored.
    TimePoint write_deadline;
    bool resumes_clones = false;  // It then ends with the round of RestartScheduler.
  };

  uint32_t CountMissingClones(const ForkState& state) const;
  void RequestHosts(uint32_t host_count);
  void UpdatePlacement(const ForkState& state);
  void UpdateUsableHostCount(const ForkState& state, TimePoint now);
  void UpdateContention(TimePoint now);
  void ReadDemand(const ForkState& state, TimePoint now);
  void HandleRestoreOutcome(const absl::StatusOr<CoordinatorIo::HostList>& hosts, TimePoint now);

  const CoordinatorOptions& options_;
  CoordinatorIo& io_;
  RestartScheduler& restarts_;

  PlacementRequest placement_;  // Of the request for hosts.
  proto::TaskDemand demand_;
  TimePoint next_read_time_;
  bool is_pool_contended_ = false;
  TimePoint next_contention_check_time_;
  uint32_t usable_host_count_ = 0;
  TimePoint next_host_count_time_;
  uint32_t requested_host_count_ = 0;
  uint32_t failed_round_count_ = 0;  // Consecutive rounds that restored fewer clones than intended.
  uint32_t timed_out_round_count_ = 0;  // Consecutive, too.
  std::optional<Round> round_;
};

}  // namespace flockfork
