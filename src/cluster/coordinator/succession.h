// Decides when this host replaces a fork's coordinator.
#pragma once

#include <optional>

#include "cluster/cluster_context.h"
#include "cluster/coordinator/host_prober.h"
#include "cluster/fork_view.h"

namespace flockfork {

// Any host of a fork takes over once the coordinator's lease has expired. That can take 7 s if etcd
// has an election too, so a memory server also takes over from a coordinator that does not answer
// it. A needless takeover is safe, because the new epoch fences the old. Not thread-safe.
class Succession {
 public:
  Succession(const ClusterContext& context, ForkView& view) : context_(context), view_(view) {}

  // Call at least five times per second while the fork is COMMITTED and this host does not
  // coordinate it. The outcome of a takeover arrives through the view.
  void RunStep(const ForkState& state);

  // Stops probing, and returns the hosts that were silent, which the new coordinator would
  // otherwise have to wait for again.
  HostSilences TakeSilences();

 private:
  bool IsVacancyDue(const ForkState& state);
  bool IsCoordinatorUnreachable(const ForkState& state);
  // Returns true if at least half of them answer. Otherwise this host may be the one cut off.
  bool ProbeCloneHosts(const ForkState& state);
  absl::Status TakeOver(const ForkState& state);

  const ClusterContext& context_;
  ForkView& view_;
  std::optional<TimePoint> vacant_since_;
  std::optional<HostProber> coordinator_prober_;
  std::optional<HostProber> clone_prober_;  // Only while the coordinator is silent.
  uint64_t probed_epoch_ = 0;
  TimePoint next_preemption_time_;
};

}  // namespace flockfork
