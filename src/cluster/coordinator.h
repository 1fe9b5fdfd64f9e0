// Drives a committed fork to its end: releases clones, restarts lost ones and keeps a standby.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_context.h"
#include "cluster/control_client.h"
#include "cluster/fork_image.h"
#include "cluster/fork_view.h"
#include "cluster/member_rules.h"
#include "cluster/server_roster.h"
#include "store/host_directory.h"

namespace flockfork {

// The coordinator of one epoch. It keeps no state that a successor would need: each step compares
// the records with the hosts and repairs the difference. Every write is conditional on the fork
// record that names this epoch. Not thread-safe.
class Coordinator {
 public:
  // `call_time` is that of ff_fork, known only to the first coordinator. `on_host_change` must
  // cause another step, and must not block.
  Coordinator(const ClusterContext& context, std::shared_ptr<const ForkImage> image, ForkView& view,
              const proto::ForkRecord& record, std::optional<TimePoint> call_time,
              std::function<void()> on_host_change);

  uint64_t GetEpoch() const { return epoch_; }

  // Call after each change of the view, and at least twice per second.
  void RunStep();

 private:
  // What this coordinator has observed about the current attempt of one member.
  struct Observation {
    uint32_t attempt = 0;
    bool is_released = false;
    std::optional<TimePoint> suspect_since;
    std::optional<TimePoint> unplaced_since;
  };

  // Returns false if the view no longer names this epoch.
  bool RefreshState();
  Observation& GetObservation(uint32_t member_id);
  bool IsHostDown(uint32_t member_id) const;

  void CheckClones();
  void ProbeClone(uint32_t clone_id);
  void CheckParent();
  void RestartClones();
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
  std::map<uint32_t, Observation> observations_;  // By member ID.
  TimePoint last_initial_release_time_;
  TimePoint next_restart_time_;
  std::vector<std::pair<uint32_t, AttemptOutcome>> failed_probes_;
  ControlClient client_;
  ServerRoster servers_;
};

}  // namespace flockfork
