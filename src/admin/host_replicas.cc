#include "admin/host_replicas.h"

#include "images/image_replicas.h"
#include "job_service/history/replicated_files.h"
#include "maintenance/replica_repair.h"
#include "proto/control.grpc.pb.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

struct HostReplicas {
  size_t GetCount() const { return results.size() + image_parts.size() + job_files.size(); }

  std::vector<ReplicaEntry> results;
  std::vector<proto::ResultReference> image_parts;
  std::vector<proto::ReplicatedFile> job_files;
};

// The first file of one kind.
struct ReplicaKind {
  const char* name;
  size_t replica_count = 0;
  ListedFile file;
  std::string removal_command;
};

absl::StatusOr<HostReplicas> ListHostReplicas(EtcdClient& etcd, const std::string& host_name) {
  HostReplicas replicas;
  FF_ASSIGN_OR_RETURN(replicas.results,
                      ForkCatalog(etcd).ListReplicas(host_name, GetEtcdDeadline()));
  FF_ASSIGN_OR_RETURN(const auto images, ImageCatalog(etcd).ListEntries(GetEtcdDeadline()));
  for (const ImageCatalog::Entry& image : images) {
    for (const proto::ResultReference& part : ListParts(image.record)) {
      if (HasReplicaOn(part.record(), host_name)) replicas.image_parts.push_back(part);
    }
  }
  FF_ASSIGN_OR_RETURN(const auto entries,
                      ReadAllEntries(etcd, kReplicatedFilePrefix, GetEtcdDeadline()));
  for (const etcd::KeyValue& entry : entries) {
    const auto file = DecodeRecord<proto::ReplicatedFile>(entry);
    if (file.ok() && HasReplicaOn(*file, host_name)) replicas.job_files.push_back(*file);
  }
  return replicas;
}

absl::StatusOr<std::vector<ReplicaKind>> ListReplicaKinds(const HostContext& context,
                                                          const std::string& host_name,
                                                          const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(const HostReplicas replicas, ListHostReplicas(context.etcd, host_name));
  const ReplicaClient client = context.MakeReplicaClient();
  std::vector<ReplicaKind> kinds;
  for (const ReplicaEntry& entry : replicas.results) {
    FF_ASSIGN_OR_RETURN(const auto result, ResolveReplicaEntry(context, host_name, entry));
    if (!result.has_value()) continue;
    kinds.push_back({"result replicas", replicas.results.size(),
                     DescribeListedResult(client, *result, stop_token),
                     "flockfork remove " + entry.fork_id});
    break;
  }
  if (!replicas.image_parts.empty()) {
    kinds.push_back({"replicas of stored images", replicas.image_parts.size(),
                     DescribeListedResult(client, replicas.image_parts.front(), stop_token),
                     "flockfork remove-parent"});
  }
  if (!replicas.job_files.empty()) {
    const proto::ReplicatedFile& file = replicas.job_files.front();
    kinds.push_back({"replicas of the job history or of jobs' credentials",
                     replicas.job_files.size(), ReplicatedFiles(context).DescribeFile(file),
                     "flockfork remove " + GetFileOwnerName(file.name())});
  }
  return kinds;
}

absl::Status CheckUnlistedResults(const HostContext& context, const std::string& host_name) {
  FF_ASSIGN_OR_RETURN(const auto host, context.hosts.FindLiveHost(host_name, GetEtcdDeadline()));
  grpc::ClientContext call;
  SetDeadline(call, Clock::now() + kReplicaProgressTimeout);
  proto::EmptyReply reply;
  const absl::Status status = FromGrpcStatus(proto::Control::Stub(context.channels.GetChannel(host))
                                                 .CheckUnlistedResults(&call, {}, &reply));
  // An upgrade drains the hosts that run an earlier release.
  return absl::IsUnimplemented(status) ? absl::OkStatus() : status;
}

}  // namespace

absl::StatusOr<size_t> CountHostReplicas(EtcdClient& etcd, const std::string& host_name) {
  FF_ASSIGN_OR_RETURN(const HostReplicas replicas, ListHostReplicas(etcd, host_name));
  return replicas.GetCount();
}

absl::Status CheckHostHasNoReplica(const HostContext& context, const std::string& host_name) {
  FF_ASSIGN_OR_RETURN(const auto kinds, ListReplicaKinds(context, host_name, /*stop_token=*/{}));
  if (kinds.empty()) return absl::OkStatus();
  const ReplicaKind& kind = kinds.front();
  return absl::FailedPreconditionError(absl::StrFormat(
      "host %s still has %d %s, among them %s; drain it first, or give up what no other host has "
      "with `%s`",
      host_name, kind.replica_count, kind.name, kind.file.description, kind.removal_command));
}

absl::Status CheckEvacuation(const HostContext& context, const std::string& host_name,
                             const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(const auto kinds, ListReplicaKinds(context, host_name, stop_token));
  if (kinds.empty()) return CheckUnlistedResults(context, host_name);
  for (const ReplicaKind& kind : kinds) {
    FF_RETURN_IF_ERROR(CheckFileIsMovable(context.hosts, kind.file, kind.removal_command));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
