// Decides when this host replaces a fork's coordinator.
#pragma once

#include <optional>

#include "cluster/coordinator/coordinator_io.h"
#include "cluster/coordinator/host_prober.h"

namespace flockfork {

// Any host of a fork takes over once the coordinator's lease has expired. That can take 7 s if etcd
// has an election too, so a memory server also preempts a coordinator that does not answer it. A
// needless takeover is safe, because the new epoch fences the old. Free of threads, sockets and
// clocks, like Coordinator. Not thread-safe.
class TakeoverMonitor {
 public:
  TakeoverMonitor(proto::HostReference this_host, CoordinatorIo& io)
      : this_host_(std::move(this_host)), io_(io) {}

  // Call while the fork is COMMITTED and this host does not coordinate it. Returns the time of the
  // next call if no event comes first. A later `state` shows the outcome of a takeover.
  TimePoint Poll(const ForkState& state, TimePoint now);

  // Call when this host becomes the coordinator. Forgets the operations in progress, and returns
  // the unanswered pings, whose timeouts the coordinator need not start again.
  UnansweredCallTimes StopMonitoring();

 private:
  // Returns when this host may replace a missing coordinator key, or TimePoint::max().
  TimePoint UpdateTakeoverTime(const ForkState& state, TimePoint now);
  // Returns true if the coordinator is unreachable.
  bool ProbeCoordinator(const ForkState& state, TimePoint now);
  // Returns true if at least half of them answer. Otherwise this host may be the one cut off.
  bool ProbeCloneHosts(const ForkState& state, TimePoint now);
  bool MayPreempt(const proto::ForkRecord& record) const;
  void StartTakeover(const ForkState& state, bool is_preemption, TimePoint now);

  const proto::HostReference this_host_;
  CoordinatorIo& io_;
  std::optional<TimePoint> key_missing_since_;
  HostProber coordinator_prober_{io_};
  HostProber clone_prober_{io_};  // Used only while the coordinator does not answer.
  uint64_t probed_epoch_ = 0;
  TimePoint next_write_time_;  // TimePoint::max() while a write is pending.
  TimePoint next_preemption_time_;
};

}  // namespace flockfork
