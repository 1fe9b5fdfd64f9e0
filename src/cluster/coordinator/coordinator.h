// Drives a committed fork to its end: releases clones, restarts lost ones and keeps a standby.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_context.h"
#include "cluster/coordinator/clone_monitor.h"
#include "cluster/coordinator/server_roster.h"
#include "cluster/fork_image.h"
#include "cluster/fork_view.h"
#include "cluster/member/member_rules.h"
#include "cluster/placement/placement.h"
#include "store/host_directory.h"

namespace flockfork {

// The coordinator of one epoch. It keeps no state that a successor would need: each step compares
// the records with the hosts and repairs the difference. Every write is conditional on the fork
// record that names this epoch. Not thread-safe.
class Coordinator {
 public:
  // `call_time` is that of ff_fork, known only to the first coordinator. `silences` were
  // observed before a takeover. `on_host_change` must cause another step, and must not block.
  Coordinator(const ClusterContext& context, std::shared_ptr<const ForkImage> image, ForkView& view,
              const proto::ForkRecord& record, std::optional<TimePoint> call_time,
              HostSilences silences, std::function<void()> on_host_change);

  uint64_t GetEpoch() const { return epoch_; }

  // Call after each change of the view, and at least twice per second.
  void RunStep();

 private:
  // Returns false if the view no longer names this epoch.
  bool RefreshState();

  void CheckClones();
  void CheckParent();
  void RestartClones();
  std::vector<uint32_t> ListUnplacedClones();
  PlacementRequest MakeRestartPlacement(const std::vector<uint32_t>& clone_ids) const;
  void FailOverdueClones(const std::vector<uint32_t>& clone_ids, const absl::Status& cause);
  absl::Status AssignHost(uint32_t clone_id, const proto::HostReference& host);
  void EndAttemptOf(uint32_t member_id, const AttemptOutcome& outcome);
  absl::Status WriteMember(uint32_t member_id, const proto::MemberRecord& member);

  void UpdateRecord();

  const ClusterContext& context_;
  const std::shared_ptr<const ForkImage> image_;
  ForkView& view_;
  const std::string fork_id_;
  const uint64_t epoch_;
  const std::optional<TimePoint> call_time_;
  const HostDirectory::Subscription host_subscription_;

  SharedForkState state_;
  std::optional<TimePoint> parent_down_since_;
  std::map<std::pair<uint32_t, uint32_t>, TimePoint> unplaced_since_;  // By clone ID and attempt.
  TimePoint next_restart_time_;
  CloneMonitor monitor_;
  ServerRoster servers_;
};

}  // namespace flockfork
