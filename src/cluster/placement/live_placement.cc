#include "cluster/placement/live_placement.h"

#include "base/status.h"
#include "cluster/guest_error.h"
#include "cluster/placement/parent_history.h"
#include "store/fork_store.h"
#include "store/host_catalog.h"
#include "store/host_directory.h"

namespace flockfork {
namespace {

// The records have the drains and the images of `activity`.
absl::StatusOr<std::vector<proto::HostRecord>> ListLiveHosts(const ClusterContext& context,
                                                             const PoolActivity& activity,
                                                             TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(auto records, context.hosts.GetLiveHosts(deadline, activity.drain_revision));
  for (proto::HostRecord& record : records) activity.images.CopyToRecord(record);
  return records;
}

}  // namespace

absl::StatusOr<Placement> PlaceOnLiveHosts(const ClusterContext& context,
                                           const PlacementRequest& request, TimePoint deadline) {
  // Starts the read of the host list, which then overlaps the next one.
  const HostDirectory::Subscription subscription = context.hosts.SubscribeToChanges([] {});
  FF_ASSIGN_OR_RETURN(const PoolActivity activity,
                      context.forks.ReadPoolActivity(request.affinity_key, deadline));
  FF_ASSIGN_OR_RETURN(const auto live_hosts, ListLiveHosts(context, activity, deadline));
  const auto is_this_host_draining = [&](const proto::HostRecord& record) {
    return record.is_draining() && record.host().name() == context.this_host.name();
  };
  if (request.is_refused_while_draining && std::ranges::any_of(live_hosts, is_this_host_draining)) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "host %1$s is draining and starts no new fork; run the parent on another host, or end the "
        "drain with `flockfork drain %1$s --cancel`",
        context.this_host.name()));
  }
  Placement placement = RankHosts(live_hosts, SumPoolUsage(activity.forks), request);
  placement.has_queue = activity.has_queue;
  placement.is_this_host_unlisted = std::ranges::none_of(live_hosts, [&](const auto& record) {
    return record.host().name() == context.this_host.name();
  });
  return placement;
}

PlacementRequest MakePlacementRequest(const proto::ForkRecord& record) {
  return {.demand = GetCloneDemand(DescribeActiveFork(record)),
          .excluded_hosts = {record.parent_host().name()},
          .allowed_hosts = ExpandHostPatterns(record.requirements().host_names())};
}

PlacementRequest MakePlacementRequest(const ClusterContext& context, const ForkImage& image,
                                      const proto::ForkRecord& record) {
  PlacementRequest request = MakePlacementRequest(record);
  request.platform = image.descriptor.platform();
  request.affinity_key = image.spec.affinity_key();
  request.recent_hosts = context.parent_history.ListRecentHosts(image.spec.image_id());
  return request;
}

absl::Status CheckAnyHostCanRun(const ClusterContext& context, const PlacementRequest& request) {
  FF_ASSIGN_OR_RETURN(auto hosts,
                      HostCatalog(context.forks.GetEtcdClient()).ListHosts(GetStoreDeadline()));
  std::vector<proto::HostRecord> records;
  for (KnownHost& host : hosts) records.emplace_back(std::move(host.record)).set_is_draining(false);
  const Placement placement = RankHosts(records, /*usage=*/{}, request);
  if (!placement.candidates.empty() || placement.refusals.empty()) return absl::OkStatus();
  return MakeGuestError(ENOEXEC, absl::StrCat("no other host of the pool can run the image",
                                              SummarizeRefusals(placement.refusals)));
}

absl::StatusOr<absl::flat_hash_set<std::string>> ListWarmHosts(const ClusterContext& context,
                                                               uint64_t affinity_key) {
  const TimePoint deadline = GetStoreDeadline();
  FF_ASSIGN_OR_RETURN(const auto activity, context.forks.ReadPoolActivity(affinity_key, deadline));
  FF_ASSIGN_OR_RETURN(const auto live_hosts, ListLiveHosts(context, activity, deadline));
  return FindWarmHosts(live_hosts, affinity_key);
}

absl::StatusOr<uint32_t> CountWarmHosts(const ClusterContext& context, uid_t uid, pid_t pid) {
  FF_ASSIGN_OR_RETURN(const GuestSummary summary, ReadGuestSummary(pid));
  FF_ASSIGN_OR_RETURN(auto warm_hosts, ListWarmHosts(context, ComputeAffinityKey(uid, summary)));
  warm_hosts.erase(context.this_host.name());
  return warm_hosts.size();
}

}  // namespace flockfork
