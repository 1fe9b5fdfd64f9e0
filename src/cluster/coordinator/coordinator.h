// Drives a committed fork to its end: releases, restarts and adds clones, and keeps a standby.
#pragma once

#include <optional>

#include "cluster/coordinator/clone_monitor.h"
#include "cluster/coordinator/coordinator_io.h"
#include "cluster/coordinator/growth_scheduler.h"
#include "cluster/coordinator/occupancy_publisher.h"
#include "cluster/coordinator/record_writer.h"
#include "cluster/coordinator/restart_scheduler.h"
#include "cluster/coordinator/standby_selector.h"

namespace flockfork {

// The coordinator of one epoch, free of threads, sockets and clocks. It keeps no state that a
// successor would need: each Poll compares the records with the hosts, and starts the operations
// that repair the difference. Every write is conditional on the fork record that names this epoch.
// Not thread-safe. See journal/coordinator-state-machines.md.
class Coordinator {
 public:
  // `earlier_calls` were made before a takeover.
  Coordinator(CoordinatorOptions options, CoordinatorIo& io, UnansweredCallTimes earlier_calls)
      : options_(std::move(options)), io_(io), monitor_(io, std::move(earlier_calls)) {}
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;

  // Call after each change of the records or the hosts, and after callbacks of CoordinatorIo.
  // `state` must be COMMITTED and name this epoch. Returns the time of the next call if no event
  // comes first.
  TimePoint Poll(const ForkState& state, TimePoint now);

 private:
  void CheckParent(const ForkState& state, TimePoint now);
  bool HasLostStoredSource(const ForkState& state, TimePoint now);
  void FailUnplacedClones(const ForkState& state, TimePoint now);
  void UpdateRecord(const ForkState& state, TimePoint now);

  const CoordinatorOptions options_;
  CoordinatorIo& io_;
  CloneMonitor monitor_;
  RecordWriter writer_{io_};
  RestartScheduler restarts_{options_, io_, writer_};
  GrowthScheduler growth_{options_, io_, restarts_};
  StandbySelector standbys_{options_, io_};
  OccupancyPublisher occupancy_{io_};
  std::optional<TimePoint> parent_down_since_;
  std::optional<TimePoint> source_down_since_;
};

}  // namespace flockfork
