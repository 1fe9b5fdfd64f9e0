// Decides from the members' reports whether one of them may start etcd while there is no quorum.
// journal/etcd-start-policy.md has the reasoning.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "etcd_member/etcd_log.h"

namespace flockfork {

struct MemberReport {
  std::string name;
  LogState log;
  // The log is known to have every entry that the member has acknowledged. Such a member runs etcd,
  // or may start it at any time.
  bool is_current = false;
  // Why the data may come from a backup, as in "is a copy". Empty if nothing indicates that.
  std::string rollback_evidence;

  // Set by `flockfork store init`, and reported for as long as the resulting etcd runs.
  uint64_t init_id = 0;
  int64_t init_revision = 0;  // After its last entry; 0 if it had no data.
  uint64_t init_term = 0;     // Of its last entry; 0 if the data is a restored snapshot.
  std::string cluster_token;  // Empty until the member has started etcd.
};

LogPosition FindNewestEntry(std::span<const MemberReport> reports, uint64_t cluster_id);

// `reports` has one report of each member. Returns the reason to wait unless every majority of the
// members that may start has the newest log. That log has every committed entry, provided that
// only a minority has old or no data.
absl::Status CheckLogAllowsStart(std::span<const MemberReport> reports, size_t member_index);

struct BootstrapPlan {
  std::string cluster_token;  // Gives the cluster and its members IDs that no earlier one had.
  std::optional<size_t> snapshot_member_index;  // The member with the newest data, if any has data.
};

// Returns a plan, the same on each member, once `flockfork store init` has run on all of them.
absl::StatusOr<BootstrapPlan> PlanBootstrap(std::span<const MemberReport> reports);

}  // namespace flockfork
