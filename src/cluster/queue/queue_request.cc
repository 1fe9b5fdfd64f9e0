#include "cluster/queue/queue_request.h"

namespace flockfork {

proto::QueueEntry EncodeQueueRequest(const QueueRequest& request) {
  const PlacementRequest& placement = request.placement;
  proto::QueueEntry entry;
  entry.set_fork_id(request.fork_id);
  entry.set_min_clone_count(request.min_clone_count);
  entry.set_max_clone_count(request.max_clone_count);
  entry.set_is_elastic(request.is_elastic);
  proto::ActiveFork& fork = *entry.mutable_fork();
  fork.set_owner_uid(request.owner_uid);
  fork.set_core_count(placement.demand.core_count);
  fork.set_memory_bytes(placement.demand.memory_bytes);
  fork.set_image_bytes(placement.demand.image_bytes);
  fork.set_parent_key(placement.demand.parent_key);
  entry.set_platform(placement.platform.SerializeAsString());
  entry.set_affinity_key(placement.affinity_key);
  const auto copy_values = [](const auto& source, auto* target) {
    target->Add(source.begin(), source.end());
  };
  copy_values(placement.recent_hosts, entry.mutable_recent_hosts());
  copy_values(placement.excluded_hosts, entry.mutable_excluded_hosts());
  copy_values(CompressHostNames(placement.allowed_hosts), entry.mutable_allowed_hosts());
  copy_values(request.refusing_hosts, entry.mutable_refusing_hosts());
  entry.set_failed_start_count(request.failed_start_count);
  entry.set_refusal_summary(request.refusal_summary);
  entry.set_is_nested(request.is_nested);
  return entry;
}

QueueRequest DecodeQueueRequest(const proto::QueueEntry& entry) {
  PlacementRequest placement;
  placement.platform.ParseFromString(entry.platform());
  placement.demand = GetCloneDemand(entry.fork());
  placement.affinity_key = entry.affinity_key();
  placement.recent_hosts = {entry.recent_hosts().begin(), entry.recent_hosts().end()};
  placement.excluded_hosts = {entry.excluded_hosts().begin(), entry.excluded_hosts().end()};
  placement.allowed_hosts = ExpandHostPatterns(entry.allowed_hosts());
  return {.fork_id = entry.fork_id(),
          .owner_uid = entry.fork().owner_uid(),
          .min_clone_count = entry.min_clone_count(),
          .max_clone_count = entry.max_clone_count(),
          .placement = std::move(placement),
          .refusing_hosts = {entry.refusing_hosts().begin(), entry.refusing_hosts().end()},
          .failed_start_count = entry.failed_start_count(),
          .refusal_summary = entry.refusal_summary(),
          .is_elastic = entry.is_elastic(),
          .is_nested = entry.is_nested()};
}

}  // namespace flockfork
