#include "job_service/history/replicated_files.h"

#include <algorithm>

#include "cluster/placement/placement.h"
#include "job_service/records/host_call.h"

namespace flockfork {
namespace {

using Stub = proto::ReplicatedFiles::Stub;
using Replica = proto::ReplicatedFile::Replica;

constexpr int kFileReplicaCount = 2;
constexpr Duration kCallTimeout = 4s;
constexpr Duration kDeleteTimeout = 1s;
constexpr Duration kHostDownTimeout = 5s;

proto::ReplicaContent MakeRequest(const proto::ReplicatedFile& file) {
  proto::ReplicaContent request;
  request.set_name(file.name());
  request.set_digest(file.digest());
  return request;
}

bool IsReplicaLost(const absl::Status& status) {
  return absl::IsNotFound(status) || absl::IsDataLoss(status);
}

bool HasReplica(const proto::ReplicatedFile& file, const std::string& host_name) {
  return std::ranges::count(file.replicas(), host_name, &Replica::host_name) > 0;
}

}  // namespace

absl::StatusOr<etcd::Operation> ReplicatedFiles::WriteFile(const std::string& name,
                                                           const std::string& content) const {
  proto::ReplicatedFile file;
  file.set_name(name);
  file.set_digest(ComputeSha256(content));
  FF_RETURN_IF_ERROR(AddReplicas(file, content));
  return MakeRecordPut(kReplicatedFilePrefix + name, file);
}

absl::Status ReplicatedFiles::AddReplicas(proto::ReplicatedFile& file,
                                          const std::string& content) const {
  const TimePoint deadline = Clock::now() + kReplicaListingTimeout / 4;
  FF_ASSIGN_OR_RETURN(auto hosts, context_.hosts.GetLiveHosts(GetEtcdDeadline()));
  std::ranges::sort(hosts, {}, [&](const proto::HostRecord& record) {
    return HashStably(file.name() + record.host().name());
  });
  proto::ReplicaContent request = MakeRequest(file);
  request.set_content(content);
  std::string errors;
  for (const proto::HostRecord& record : hosts) {
    const proto::HostReference& host = record.host();
    if (record.is_draining() || HasReplica(file, host.name())) continue;
    const auto reply = CallHost(context_, host.name(), &Stub::WriteFile, request, kCallTimeout);
    if (!reply.ok()) errors = absl::StrCat(": ", reply.status().message());
    if (Clock::now() >= deadline) break;
    if (!reply.ok()) continue;
    Replica& replica = *file.add_replicas();
    replica.set_host_name(host.name());
    replica.set_incarnation(host.incarnation());
    if (file.replicas_size() >= kFileReplicaCount) return absl::OkStatus();
  }
  return absl::UnavailableError(
      absl::StrFormat("cannot store %s on %d hosts that are up and not draining%s", file.name(),
                      kFileReplicaCount, errors));
}

absl::StatusOr<proto::ReplicatedFile> ReplicatedFiles::FindFile(const std::string& name) const {
  FF_ASSIGN_OR_RETURN(
      const etcd::KeyValue entry,
      JobStore(context_.etcd).ReadKey(kReplicatedFilePrefix + name, GetEtcdDeadline()));
  if (entry.mod_revision() == 0) return absl::NotFoundError("no replicated file " + name);
  return DecodeRecord<proto::ReplicatedFile>(entry);
}

absl::StatusOr<std::map<std::string, proto::ReplicatedFile>> ReplicatedFiles::ListFiles(
    const std::string& name_prefix) const {
  FF_ASSIGN_OR_RETURN(const auto records,
                      ReadAllRecords<proto::ReplicatedFile>(
                          context_.etcd, kReplicatedFilePrefix + name_prefix, GetEtcdDeadline()));
  std::map<std::string, proto::ReplicatedFile> files;
  for (const proto::ReplicatedFile& file : records) files[file.name()] = file;
  return files;
}

absl::StatusOr<std::string> ReplicatedFiles::ReadFile(const proto::ReplicatedFile& file) const {
  std::string message = "cannot read " + file.name();
  bool is_lost = true;
  for (const Replica& replica : file.replicas()) {
    auto reply =
        CallHost(context_, replica.host_name(), &Stub::ReadFile, MakeRequest(file), kCallTimeout);
    if (reply.ok()) return std::move(*reply->mutable_content());
    is_lost &= IsReplicaLost(reply.status());
    absl::StrAppend(&message, "; ", reply.status().message());
  }
  return is_lost ? absl::DataLossError(message) : absl::UnavailableError(message);
}

void ReplicatedFiles::DeleteReplicas(const proto::ReplicatedFile& file) const {
  for (const Replica& replica : file.replicas()) {
    CallHost(context_, replica.host_name(), &Stub::DeleteFile, MakeRequest(file), kDeleteTimeout)
        .IgnoreError();
  }
}

absl::Status ReplicatedFiles::RepairFiles(DownTimes& down_times, TimePoint now,
                                          const std::stop_token& stop_token) const {
  FF_ASSIGN_OR_RETURN(const auto entries,
                      ReadAllEntries(context_.etcd, kReplicatedFilePrefix, GetEtcdDeadline()));
  if (entries.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const auto hosts, context_.hosts.GetLiveHosts(GetEtcdDeadline()));
  for (const proto::HostRecord& record : hosts) down_times.erase(record.host().name());
  absl::Status status;
  for (const etcd::KeyValue& entry : entries) {
    if (!stop_token.stop_requested()) status.Update(RepairFile(entry, hosts, down_times, now));
  }
  return status;
}

absl::Status ReplicatedFiles::RepairFile(const etcd::KeyValue& entry,
                                         const std::vector<proto::HostRecord>& hosts,
                                         DownTimes& down_times, TimePoint now) const {
  FF_ASSIGN_OR_RETURN(const auto previous, DecodeRecord<proto::ReplicatedFile>(entry));
  proto::ReplicatedFile file = previous;
  file.clear_replicas();
  for (Replica replica : previous.replicas()) {
    const std::string& name = replica.host_name();
    const auto host = std::ranges::lower_bound(
        hosts, name, {}, [](const proto::HostRecord& record) { return record.host().name(); });
    if (host == hosts.end() || host->host().name() != name) {
      if (now - down_times.try_emplace(name, now).first->second >= kHostDownTimeout) continue;
    } else if (host->is_draining()) {
      continue;
    } else if (host->host().incarnation() != replica.incarnation()) {
      const auto reply =
          CallHost(context_, name, &Stub::WriteFile, MakeRequest(file), kCallTimeout);
      if (IsReplicaLost(reply.status())) continue;
      if (reply.ok()) replica.set_incarnation(host->host().incarnation());
    }
    *file.add_replicas() = replica;
  }
  if (file.replicas_size() < kFileReplicaCount) {
    FF_ASSIGN_OR_RETURN(const std::string content, ReadFile(previous));
    FF_RETURN_IF_ERROR(AddReplicas(file, content));
  }
  if (file.SerializeAsString() == previous.SerializeAsString()) return absl::OkStatus();
  return RunOperationIf(context_.etcd, RequireRevision(entry.key(), entry.mod_revision()),
                        MakeRecordPut(entry.key(), file), GetEtcdDeadline())
      .status();
}

absl::Status ReplicatedFiles::DeleteUnlistedReplicas(const ReplicaDirectory& directory) const {
  const std::vector<std::string> names = directory.ListOldFiles();
  std::vector<etcd::Operation> reads;
  reads.reserve(names.size());
  for (const std::string& name : names) {
    reads.push_back(MakeRead(MakeKeyRead(kReplicatedFilePrefix + name)));
  }
  FF_ASSIGN_OR_RETURN(const auto responses,
                      RunOperations(context_.etcd, std::move(reads), GetEtcdDeadline()));
  for (size_t index = 0; index < names.size(); ++index) {
    const auto may_list_this_host = [this](const etcd::KeyValue& entry) {
      const auto file = DecodeRecord<proto::ReplicatedFile>(entry);
      return !file.ok() || HasReplica(*file, context_.GetHostName());
    };
    if (std::ranges::none_of(responses[index].range().entries(), may_list_this_host)) {
      directory.DeleteFileIfOld(names[index]);
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
