#include "cluster/placement/live_placement.h"

#include "base/status.h"
#include "store/fork_store.h"
#include "store/host_directory.h"

namespace flockfork {

absl::StatusOr<Placement> PlaceOnLiveHosts(const ClusterContext& context,
                                           const PlacementRequest& request, TimePoint deadline) {
  // Starts the read of the host list, which then overlaps the next one.
  const HostDirectory::Subscription subscription = context.hosts.Subscribe([] {});
  FF_ASSIGN_OR_RETURN(const auto clone_counts, context.forks.CountClonesPerHost(deadline));
  FF_ASSIGN_OR_RETURN(const auto live_hosts, context.hosts.GetLiveHosts(deadline));
  return RankHosts(live_hosts, clone_counts, request);
}

PlacementRequest MakePlacementRequest(const ForkImage& image, const proto::ForkRecord& record) {
  return {.platform = image.descriptor.platform(),
          .affinity_key = image.spec.affinity_key(),
          .excluded_hosts = {record.parent_host().name()}};
}

}  // namespace flockfork
