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
