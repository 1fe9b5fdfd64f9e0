// Placement on the pool as it is now.
#pragma once

#include "cluster/cluster_context.h"
#include "cluster/fork_image.h"
#include "cluster/placement/placement.h"

namespace flockfork {

// Ranks the live hosts for `request` by their current load.
absl::StatusOr<Placement> PlaceOnLiveHosts(const ClusterContext& context,
                                           const PlacementRequest& request, TimePoint deadline);

// Returns the constraints that `record` has: the demand, and the excluded and allowed hosts.
PlacementRequest MakePlacementRequest(const proto::ForkRecord& record);
// Returns the constraints on any further host of a committed fork.
PlacementRequest MakePlacementRequest(const ClusterContext& context, const ForkImage& image,
                                      const proto::ForkRecord& record);

// Returns the number of other live hosts that would be warm for a fork of the local process `pid`.
absl::StatusOr<uint32_t> CountWarmHosts(const ClusterContext& context, uid_t uid, pid_t pid);

absl::StatusOr<absl::flat_hash_set<std::string>> ListWarmHosts(const ClusterContext& context,
                                                               uint64_t affinity_key);

// Returns ENOEXEC if the pool has hosts besides the excluded ones, and none of them could run a
// clone even if it were up and idle.
absl::Status CheckAnyHostCanRun(const ClusterContext& context, const PlacementRequest& request);

}  // namespace flockfork
