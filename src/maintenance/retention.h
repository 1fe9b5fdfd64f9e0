#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <stop_token>
#include <string>

#include "maintenance/host_context.h"
#include "proto/control.pb.h"
#include "store/fork_state.h"

namespace flockfork {

// Applies the RetentionRule, and compacts etcd's history.
class Retention {
 public:
  // RetentionRule::max_fork_count spares forks that finished more recently than this.
  static constexpr Duration kMinAge = 60s;
  // etcd keeps between one and two intervals of history, for watches that are slow to read.
  static constexpr Duration kCompactionInterval = 30s;
  // A host that is down for more removals than this quarantines its files instead of deleting them.
  static constexpr size_t kMaxTombstoneCount = 10'000;

  Retention(const HostContext& context, const RetentionRule& rule)
      : context_(context), rule_(rule) {}

  absl::Status RemoveExpiredForks(int64_t now_unix_us, const std::stop_token& stop_token);
  // Also trims the tombstones.
  absl::Status CompactHistory(TimePoint now);

 private:
  using OwnerState = proto::ReadOwnerStateReply::State;

  absl::StatusOr<std::vector<std::string>> ListExpiredForks(int64_t now_unix_us);
  // Sets the task_outcome of those of `forks` that await it from a daemon that has ended.
  absl::Status DecideOrphanedForks(const std::vector<proto::ForkSummary>& forks);
  // The janitor of 0.4.0 lists a fork as failed without replacing its pending task_outcome.
  void AbandonOutcomesOfFailedForks(const std::vector<proto::ForkSummary>& forks);
  // Returns RUNNING also if `host` does not answer.
  OwnerState ReadOwnerState(const proto::HostReference& host,
                            const proto::ForkRecord& record) const;
  absl::StatusOr<bool> IsInUse(const ForkState& fork);
  absl::StatusOr<bool> MayAwaitQueueHost(const proto::ForkRecord& record);
  absl::StatusOr<bool> MayHoldHandle(const ForkState& fork) const;

  const HostContext& context_;
  RetentionRule rule_;
  // Expired forks that were in use, each with the value of check_count_ at its last check.
  absl::flat_hash_map<std::string, uint64_t> kept_forks_;
  absl::flat_hash_map<std::string, TimePoint> host_loss_times_;  // By fork ID.
  absl::flat_hash_map<std::string, TimePoint> last_down_times_;  // By host name.
  absl::flat_hash_set<std::string> decided_failed_fork_ids_;
  uint64_t check_count_ = 0;
  TimePoint next_compaction_time_;
  int64_t next_compaction_revision_ = 0;
  int64_t compacted_revision_ = 0;
};

}  // namespace flockfork
