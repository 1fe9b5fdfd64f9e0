#pragma once

#include <future>
#include <map>
#include <optional>
#include <stop_token>
#include <string>

#include "maintenance/host_context.h"
#include "results/replica_placement.h"
#include "store/fork_catalog.h"

namespace flockfork {

// Returns the result that `entry` refers to if its record lists `host_name`. Otherwise deletes the
// stale entry and returns std::nullopt.
absl::StatusOr<std::optional<proto::ResultReference>> ResolveReplicaEntry(
    const HostContext& context, const std::string& host_name, const ReplicaEntry& entry);

// Moves replicas away from hosts that are down, draining or no longer in the pool. Each host has a
// thread of its own, so that a long copy delays no other host's repair.
class ReplicaRepair {
 public:
  // A host that restarts within this time keeps its replicas.
  static constexpr Duration kDownTimeout = 10s;

  explicit ReplicaRepair(const HostContext& context) : context_(context) {}

  // Call periodically: the timeout counts from the first pass that saw a host down. Copies that
  // outlast `wait_timeout` continue until `stop_token` is triggered, and the destructor waits for
  // them.
  absl::Status RunPass(TimePoint now, const std::stop_token& stop_token,
                       Duration wait_timeout = 1h);

  // Whether a host is being evacuated whose previous evacuation, if any, has succeeded.
  bool HasHealthyEvacuation() const;

 private:
  using MoveReason = ReplicaPlacement::MoveReason;

  struct Evacuation {
    MoveReason reason = MoveReason::kLoss;
    TimePoint due_time;
    std::future<absl::Status> outcome;  // Valid while it runs.
    bool has_failed = false;
  };

  absl::Status StartEvacuations(TimePoint now, const std::stop_token& stop_token);
  absl::Status EvacuateHost(const std::string& host_name, const std::vector<ReplicaEntry>& entries,
                            MoveReason reason, const std::stop_token& stop_token) const;

  const HostContext& context_;
  std::map<std::string, Evacuation> evacuations_;  // Keyed by host name.
};

}  // namespace flockfork
