#include "job_service/history/replicated_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "cluster/placement/placement.h"
#include "job_service/records/host_call.h"

namespace flockfork {
namespace {

using Stub = proto::ReplicatedFiles::Stub;
using Replica = proto::ReplicatedFile::Replica;

constexpr Duration kCallTimeout = 4s;
constexpr Duration kDeleteTimeout = 1s;

// After an outage of etcd, which ends this host's lease too, the others need a moment to register.
void WaitForRegistrations(const HostContext& context, int host_count,
                          absl::FunctionRef<bool(const proto::HostRecord&)> is_needed) {
  constexpr Duration kRegistrationTimeout = 10s;
  constexpr Duration kPollInterval = 200ms;
  const HostRegistry& registry = context.registry;
  for (const TimePoint deadline = Clock::now() + kRegistrationTimeout; Clock::now() < deadline;
       std::this_thread::sleep_for(kPollInterval)) {
    if (registry.HasLease() && Clock::now() >= registry.GetLastExpiryTime() + kRegistrationTimeout)
      return;
    const auto hosts = context.hosts.GetLiveHosts(GetEtcdDeadline());
    if (!hosts.ok() || std::count_if(hosts->begin(), hosts->end(), is_needed) >= host_count) return;
  }
}

// Sends `content` too, unless it is null.
absl::StatusOr<proto::ReplicaContent> CallReplicaHost(
    const HostContext& context, const std::string& host_name,
    StubMethod<Stub, proto::ReplicaContent, proto::ReplicaContent> method,
    const proto::ReplicatedFile& file, const std::string* content = nullptr,
    Duration timeout = kCallTimeout) {
  proto::ReplicaContent request;
  request.set_name(file.name());
  request.set_digest(file.digest());
  request.set_host_name(host_name);
  if (content != nullptr) request.set_content(*content);
  auto reply = CallHost(context, host_name, method, request, timeout);
  // A daemon of an earlier release reports a missing replica like that.
  if (absl::IsNotFound(reply.status())) return absl::DataLossError(reply.status().message());
  return reply;
}

}  // namespace

bool HasReplicaOn(const proto::ReplicatedFile& file, const std::string& host_name) {
  return std::ranges::count(file.replicas(), host_name, &Replica::host_name) > 0;
}

std::string GetFileOwnerName(const std::string& file_name) {
  return file_name.substr(0, file_name.find('.'));
}

absl::Status ReplicatedFiles::WriteFile(const std::string& name, const std::string& content,
                                        etcd::TxnRequest& request) const {
  proto::ReplicatedFile file;
  file.set_name(name);
  file.set_digest(ComputeSha256(content));
  WaitForRegistrations(context_, kReplicaCount,
                       [](const proto::HostRecord& host) { return !host.is_draining(); });
  FF_RETURN_IF_ERROR(AddReplicas(file, content, /*allows_draining_hosts=*/false, request));
  *request.add_on_success() = MakeRecordPut(kReplicatedFilePrefix + name, file);
  return absl::OkStatus();
}

absl::Status ReplicatedFiles::AddReplicas(proto::ReplicatedFile& file, const std::string& content,
                                          bool allows_draining_hosts,
                                          etcd::TxnRequest& request) const {
  const TimePoint deadline = Clock::now() + kReplicaListingTimeout / 4;
  FF_ASSIGN_OR_RETURN(const etcd::KeyValue last_drain,
                      JobStore(context_.etcd).ReadKey(kLastDrainKey, GetEtcdDeadline()));
  *request.add_comparisons() = RequireRevision(kLastDrainKey, last_drain.mod_revision());
  FF_ASSIGN_OR_RETURN(auto hosts,
                      context_.hosts.GetLiveHosts(GetEtcdDeadline(),
                                                  std::max<int64_t>(last_drain.mod_revision(), 1)));
  std::ranges::sort(hosts, {}, [&](const proto::HostRecord& record) {
    return std::pair(record.is_draining(), HashStably(file.name() + record.host().name()));
  });
  std::string errors;
  for (const proto::HostRecord& record : hosts) {
    if (file.replicas_size() >= kReplicaCount) break;
    const proto::HostReference& host = record.host();
    if ((record.is_draining() && !allows_draining_hosts) || HasReplicaOn(file, host.name())) {
      continue;
    }
    const auto reply = CallReplicaHost(context_, host.name(), &Stub::WriteFile, file, &content);
    if (!reply.ok()) errors = absl::StrCat(": ", reply.status().message());
    if (Clock::now() >= deadline) break;
    if (!reply.ok()) continue;
    Replica& replica = *file.add_replicas();
    replica.set_host_name(host.name());
    replica.set_incarnation(host.incarnation());
  }
  if (file.replicas_size() >= kReplicaCount) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("cannot store %s on %d hosts that are up and not draining%s", file.name(),
                      kReplicaCount, errors));
}

absl::Status ReplicatedFiles::UpdateListing(const etcd::KeyValue& entry,
                                            const proto::ReplicatedFile& file,
                                            etcd::TxnRequest request) const {
  *request.add_comparisons() = RequireRevision(entry.key(), entry.mod_revision());
  *request.add_on_success() = MakeRecordPut(entry.key(), file);
  FF_ASSIGN_OR_RETURN(const auto result, context_.etcd.RunTransaction(request, GetEtcdDeadline()));
  if (result.response.succeeded()) return absl::OkStatus();
  return absl::AbortedError("the hosts of " + file.name() + " have changed meanwhile");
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
  WaitForRegistrations(
      context_, std::min(file.replicas_size(), 1),
      [&](const proto::HostRecord& host) { return HasReplicaOn(file, host.host().name()); });
  std::string message = "cannot read " + file.name();
  std::vector<std::string> damaged_names;
  for (const Replica& replica : file.replicas()) {
    auto reply = CallReplicaHost(context_, replica.host_name(), &Stub::ReadFile, file);
    if (!reply.ok()) {
      if (absl::IsDataLoss(reply.status())) damaged_names.push_back(replica.host_name());
      absl::StrAppend(&message, "; ", reply.status().message());
      continue;
    }
    for (const std::string& name : damaged_names) {
      if (CallReplicaHost(context_, name, &Stub::WriteFile, file, &reply->content()).ok()) {
        spdlog::info("the replica of {} on {} is restored", file.name(), name);
      }
    }
    return std::move(*reply->mutable_content());
  }
  return std::ssize(damaged_names) == file.replicas_size() ? absl::DataLossError(message)
                                                           : absl::UnavailableError(message);
}

void ReplicatedFiles::DeleteReplicas(const proto::ReplicatedFile& file) const {
  for (const Replica& replica : file.replicas()) {
    CallReplicaHost(context_, replica.host_name(), &Stub::DeleteFile, file, /*content=*/nullptr,
                    kDeleteTimeout)
        .IgnoreError();
  }
}

absl::Status ReplicatedFiles::VerifyReplica(const proto::ReplicatedFile& file,
                                            const std::string& host_name) const {
  return CallReplicaHost(context_, host_name, &Stub::WriteFile, file).status();
}

ListedFile ReplicatedFiles::DescribeFile(const proto::ReplicatedFile& file) const {
  ListedFile listed{.description = file.name(),
                    .verify_replica = [files = *this, file](const std::string& host_name, bool) {
                      return files.VerifyReplica(file, host_name);
                    }};
  for (const Replica& replica : file.replicas()) listed.host_names.push_back(replica.host_name());
  return listed;
}

}  // namespace flockfork
