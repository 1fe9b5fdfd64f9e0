#include "job_service/history/file_audit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/random.h"
#include "job_service/history/job_history.h"

namespace flockfork {
namespace {

using Files = std::vector<DataDirectory::Entry>;

constexpr Duration kAuditTimeout = 10s;  // The calling thread has other duties.

// Returns one entry for each of `files`. Its revision is 0 if etcd does not list the file.
absl::StatusOr<std::vector<etcd::KeyValue>> ReadListings(EtcdClient& etcd, const Files& files) {
  std::vector<etcd::Operation> reads;
  reads.reserve(files.size());
  for (const DataDirectory::Entry& file : files) {
    reads.push_back(MakeRead(MakeKeyRead(kReplicatedFilePrefix + file.name)));
  }
  FF_ASSIGN_OR_RETURN(const auto responses,
                      RunOperations(etcd, std::move(reads), GetEtcdDeadline()));
  std::vector<etcd::KeyValue> entries(responses.size());
  for (size_t index = 0; index < responses.size(); ++index) {
    for (const etcd::KeyValue& entry : responses[index].range().entries()) entries[index] = entry;
  }
  return entries;
}

// Runs within DeleteFileIf, and so reads the file's age and listing again.
absl::StatusOr<bool> ReconcileUnlistedReplica(const HostContext& context, const std::string& name) {
  const std::string& host_name = context.GetHostName();
  const bool is_old =
      context.data_directory.ReadFileAge(kJobReplicasId, name) > kReplicaListingTimeout;
  JobStore store(context.etcd);
  // It is read first, because the transaction that lists a new segment deletes it.
  FF_ASSIGN_OR_RETURN(const etcd::KeyValue tombstone,
                      store.ReadKey(kTombstonePrefix + GetFileOwnerName(name), GetEtcdDeadline()));
  FF_ASSIGN_OR_RETURN(const etcd::KeyValue entry,
                      store.ReadKey(kReplicatedFilePrefix + name, GetEtcdDeadline()));
  if (entry.mod_revision() == 0) {
    if (!is_old || !IsSegmentName(name)) return is_old;
    if (tombstone.mod_revision() != 0) return true;
    FF_RETURN_IF_ERROR(QuarantineReplica(context.data_directory, kJobReplicasId, name));
    return false;
  }
  FF_ASSIGN_OR_RETURN(auto file, DecodeRecord<proto::ReplicatedFile>(entry));
  if (HasReplicaOn(file, host_name)) return false;
  const ReplicatedFiles files(context);
  const auto list_this_host = [&](const std::string& old_name) -> absl::Status {
    auto& replicas = *file.mutable_replicas();
    const auto old_replica =
        std::ranges::find(replicas, old_name, &proto::ReplicatedFile::Replica::host_name);
    (old_replica == replicas.end() ? *replicas.Add() : *old_replica).set_host_name(host_name);
    FF_RETURN_IF_ERROR(files.UpdateListing(entry, file));
    spdlog::info("the replica of {} on this host is listed again", name);
    return absl::OkStatus();
  };
  return ReconcileSurplusReplica(context.hosts, host_name, files.DescribeFile(file), is_old,
                                 list_this_host);
}

// For DeleteUnlistedReplica. A move compares the revision of the listing, and the first listing of
// a segment or of credentials compares that of kHistoryVersionKey.
absl::StatusOr<bool> FenceListing(const HostContext& context, const std::string& name) {
  const std::string key = kReplicatedFilePrefix + name;
  while (true) {
    FF_ASSIGN_OR_RETURN(const etcd::KeyValue entry,
                        JobStore(context.etcd).ReadKey(key, GetEtcdDeadline()));
    etcd::Operation put = MakePut(kHistoryVersionKey, "");
    if (entry.mod_revision() != 0) {
      FF_ASSIGN_OR_RETURN(const auto file, DecodeRecord<proto::ReplicatedFile>(entry));
      if (HasReplicaOn(file, context.GetHostName())) return false;
      put = MakeRecordPut(key, file);
    }
    FF_ASSIGN_OR_RETURN(const bool is_written,
                        RunOperationIf(context.etcd, RequireRevision(key, entry.mod_revision()),
                                       std::move(put), GetEtcdDeadline()));
    if (is_written) return true;
  }
}

// After a further restore of etcd, from a newer backup.
absl::Status RecoverQuarantinedFiles(const HostContext& context) {
  const Files files = context.data_directory.ListQuarantinedFiles(kJobReplicasId);
  FF_ASSIGN_OR_RETURN(const auto entries, ReadListings(context.etcd, files));
  for (size_t index = 0; index < files.size(); ++index) {
    if (entries[index].mod_revision() == 0) continue;
    context.data_directory.RecoverQuarantinedFile(kJobReplicasId, files[index].name);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status AuditReplicatedFiles(const HostContext& context) {
  FF_RETURN_IF_ERROR(RecoverQuarantinedFiles(context));
  Files files = context.data_directory.ListFiles(kJobReplicasId);
  // Files whose hosts do not answer must not use up each audit.
  std::ranges::shuffle(files, std::minstd_rand(GenerateRandom<uint32_t>()));
  const TimePoint deadline = Clock::now() + kAuditTimeout;
  FF_ASSIGN_OR_RETURN(const auto entries, ReadListings(context.etcd, files));
  absl::Status status;
  for (size_t index = 0; index < files.size(); ++index) {
    const auto file = DecodeRecord<proto::ReplicatedFile>(entries[index]);
    if (file.ok() && HasReplicaOn(*file, context.GetHostName())) continue;
    const std::string& name = files[index].name;
    status.Update(DeleteUnlistedReplica(
        context.data_directory, kJobReplicasId, name,
        [&] { return ReconcileUnlistedReplica(context, name); },
        [&] { return FenceListing(context, name); }));
    if (Clock::now() >= deadline) {
      return absl::DeadlineExceededError("the next audit continues with the unlisted replicas");
    }
  }
  return status;
}

}  // namespace flockfork
