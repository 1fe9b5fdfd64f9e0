#include "images/image_replicas.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "maintenance/host_context.h"
#include "proto/image_service.grpc.pb.h"
#include "results/replica_file.h"
#include "results/result_service.h"
#include "rpc/status.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

constexpr size_t kConcurrentAuditCount = 32;
constexpr Duration kAuditTimeout = 3s;

}  // namespace

ImageCatalog GetImageCatalog(const ClusterContext& context) {
  return ImageCatalog(context.forks.GetEtcdClient());
}

std::vector<proto::ResultReference> ListParts(const proto::StoredImageRecord& record) {
  std::vector<proto::ResultReference> parts;
  for (const proto::ResultRecord& part : record.parts()) {
    parts.push_back(MakeResultReference(record.image_id(), parts.size(), part));
  }
  return parts;
}

absl::Status ProbeReplica(const ClusterContext& context, const proto::ResultReference& part,
                          const std::string& host_name) {
  FF_RETURN_IF_ERROR(context.hosts.FindLiveHost(host_name, GetEtcdDeadline()).status());
  return context.results.GetReplicaClient().VerifyReplica(
      host_name, part, proto::VerifyReplicaRequest::CHECK_HEADER, /*stop_token=*/{});
}

int CountLiveReplicas(const ClusterContext& context, const proto::ResultReference& part) {
  const auto has_replica = [&](const auto& name) { return ProbeReplica(context, part, name).ok(); };
  return static_cast<int>(std::ranges::count_if(part.record().replica_hosts(), has_replica));
}

absl::Status ReplacePartHost(const ClusterContext& context, const proto::ResultReference& part,
                             const std::string& old_name, const MoveTarget& target) {
  const std::string& new_name = target.host_name;
  auto new_names = part.record().replica_hosts();
  auto position = std::ranges::find(new_names, old_name);
  if (position == new_names.end()) {
    new_names.Add(std::string(new_name));
  } else if (new_name.empty()) {
    new_names.erase(position);
  } else {
    *position = new_name;
  }
  const std::string& image_id = part.key().fork_id();
  const auto part_index = static_cast<int>(part.key().clone_id());
  ImageCatalog catalog = GetImageCatalog(context);
  const ReplicaPlacement placement(context.forks.GetEtcdClient(),
                                   context.results.GetReplicaClient(), /*stop_token=*/{});
  // Clones that read further files change the rest of the record.
  while (true) {
    FF_ASSIGN_OR_RETURN(auto entry, catalog.ReadEntry(image_id, GetEtcdDeadline()));
    if (part_index >= entry.record.parts_size() ||
        entry.record.parts(part_index).SerializeAsString() != part.record().SerializeAsString()) {
      return absl::AbortedError("another host has changed the replicas of image " + image_id);
    }
    *entry.record.mutable_parts(part_index)->mutable_replica_hosts() = new_names;
    FF_ASSIGN_OR_RETURN(const auto condition, placement.CheckTarget(part, target));
    const absl::Status status = catalog.UpdateRecord(entry, GetEtcdDeadline(), condition);
    if (absl::IsAborted(status)) continue;
    FF_RETURN_IF_ERROR(status);
    break;
  }
  spdlog::info("image_id={} replica moved from {} to {}", image_id,
               old_name.empty() ? "no host" : old_name, new_name.empty() ? "no host" : new_name);
  return absl::OkStatus();
}

std::vector<proto::HostReference> ListPreferredHosts(const ClusterContext& context,
                                                     const proto::StoredImageRecord& record,
                                                     const proto::ResultRecord& part) {
  std::vector<proto::HostReference> hosts;
  for (const proto::HostRecord& host :
       context.hosts.GetLiveHosts(GetEtcdDeadline()).value_or(std::vector<proto::HostRecord>())) {
    const std::string& name = host.host().name();
    if (!host.is_draining() && HasReplicaOn(record.parts(0), name) && !HasReplicaOn(part, name)) {
      hosts.push_back(host.host());
    }
  }
  return hosts;
}

void RequestAudit(const ClusterContext& context, const proto::HostReference& host,
                  const std::string& image_id) {
  proto::AuditImageRequest request;
  request.set_image_id(image_id);
  grpc::ClientContext call;
  SetDeadline(call, Clock::now() + kAuditTimeout);
  proto::ImageReply reply;
  proto::StoredImages::Stub(context.channels.GetChannel(host)).AuditImage(&call, request, &reply);
}

absl::Status DeleteImageIfUnpinned(const ClusterContext& context, const std::string& image_id) {
  FF_ASSIGN_OR_RETURN(const bool is_deleted,
                      GetImageCatalog(context).DeleteImageIfUnpinned(image_id, GetEtcdDeadline()));
  if (!is_deleted) return absl::OkStatus();
  spdlog::info("image_id={} deleted", image_id);
  FF_ASSIGN_OR_RETURN(const auto hosts, context.hosts.GetLiveHosts(GetEtcdDeadline()));
  RunInParallel(hosts.size(), kConcurrentAuditCount,
                [&](size_t index) { RequestAudit(context, hosts[index].host(), image_id); });
  return absl::OkStatus();
}

}  // namespace flockfork
