#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <stop_token>
#include <string>

#include "admin/host_context.h"
#include "store/fork_catalog.h"

namespace flockfork {

// Returns the result that `entry` refers to if its record lists `host_name`. Otherwise deletes the
// stale entry and returns std::nullopt.
absl::StatusOr<std::optional<proto::ResultReference>> ResolveReplicaEntry(
    const HostContext& context, const std::string& host_name, const ReplicaEntry& entry);

// Copies `result` to another host, which then replaces `host_name` in the ledger.
absl::Status MoveReplica(const HostContext& context, const std::string& host_name,
                         const proto::ResultReference& result, const std::stop_token& stop_token);

// Moves replicas away from hosts that are down or draining.
class ReplicaRepair {
 public:
  // A host that restarts within this time keeps its replicas.
  static constexpr Duration kDownTimeout = 10s;

  explicit ReplicaRepair(const HostContext& context) : context_(context) {}

  // Call periodically: the timeout counts from the first pass that saw a host down.
  absl::Status RunPass(TimePoint now, const std::stop_token& stop_token);

 private:
  // Returns the number of entries that the host had.
  absl::StatusOr<size_t> EvacuateHost(const std::string& host_name,
                                      const std::stop_token& stop_token);

  const HostContext& context_;
  absl::flat_hash_map<std::string, TimePoint> evacuation_times_;  // Keyed by host name.
};

}  // namespace flockfork
