#include "maintenance/replica_rules.h"

#include <spdlog/spdlog.h>

#include <set>

#include "maintenance/host_context.h"
#include "store/image_catalog.h"

namespace flockfork {

ListedFile DescribeListedResult(const ReplicaClient& client, const proto::ResultReference& result,
                                const std::stop_token& stop_token) {
  const proto::CloneKey& key = result.key();
  const auto& host_names = result.record().replica_hosts();
  const auto verify_replica = [=](const std::string& host_name, bool reads_content) {
    using Request = proto::VerifyReplicaRequest;
    return client.VerifyReplica(host_name, result,
                                reads_content ? Request::CONFIRM_AND_READ : Request::CONFIRM,
                                stop_token);
  };
  return {IsImageId(key.fork_id())
              ? absl::StrCat("part ", key.clone_id(), " of stored image ", key.fork_id())
              : absl::StrCat("the result of clone ", key.clone_id(), " of fork ", key.fork_id()),
          {host_names.begin(), host_names.end()},
          verify_replica};
}

ReplicaCensus VerifyListedReplicas(HostDirectory& hosts, const ListedFile& file,
                                   bool reads_content) {
  ReplicaCensus census;
  for (const std::string& name : std::set(file.host_names.begin(), file.host_names.end())) {
    absl::Status status = hosts.FindLiveHost(name, GetEtcdDeadline()).status();
    if (!status.ok() && census.lost_host_name.empty()) census.lost_host_name = name;
    if (status.ok()) status = file.verify_replica(name, reads_content);
    if (status.ok()) ++census.verified_count;
    if (absl::IsDataLoss(status)) census.lost_host_name = name;
    census.failure.Update(
        AddContext(status, absl::StrCat("cannot verify ", file.description, " on ", name)));
  }
  return census;
}

absl::StatusOr<bool> ReconcileSurplusReplica(HostDirectory& hosts,
                                             const std::string& this_host_name,
                                             const ListedFile& file, bool is_old,
                                             ReplicaLister list_this_host) {
  const ReplicaCensus census = VerifyListedReplicas(hosts, file, /*reads_content=*/is_old);
  if (census.verified_count >= kReplicaCount) return is_old;
  if (census.verified_count > 0 || (census.lost_host_name.empty() && !file.host_names.empty())) {
    FF_RETURN_IF_ERROR(AddContext(census.failure, "a surplus replica is kept"));
    return false;
  }
  // This host was renamed, or etcd has lost the move of the file, or both listed hosts are lost.
  FF_RETURN_IF_ERROR(file.verify_replica(this_host_name, /*reads_content=*/true));
  FF_RETURN_IF_ERROR(list_this_host(census.lost_host_name));
  return false;
}

absl::Status DeleteUnlistedReplica(const DataDirectory& directory, const std::string& fork_id,
                                   const std::string& file_name,
                                   absl::FunctionRef<absl::StatusOr<bool>()> is_obsolete,
                                   absl::FunctionRef<absl::StatusOr<bool>()> fence_listing) {
  return directory.DeleteFileIf(fork_id, file_name, [&] {
    const absl::StatusOr<bool> should_delete = is_obsolete();
    return should_delete.value_or(false) ? fence_listing() : should_delete;
  });
}

absl::Status CheckFileIsMovable(HostDirectory& hosts, const ListedFile& file,
                                const std::string& removal_command) {
  std::vector<std::string> down_names;
  for (const std::string& name : file.host_names) {
    if (!hosts.FindLiveHost(name, GetEtcdDeadline()).ok()) {
      down_names.push_back(name);
      continue;
    }
    absl::Status status = file.verify_replica(name, /*reads_content=*/true);
    if (!absl::IsDataLoss(status)) return status;
  }
  if (down_names.size() != 1) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("%1$s is down: only host %1$s can still have %2$s; start its daemon, or give "
                      "it up with `%3$s`",
                      down_names.front(), file.description, removal_command));
}

absl::Status QuarantineReplica(const DataDirectory& directory, const std::string& fork_id,
                               const std::string& file_name) {
  spdlog::warn(
      "fork_id={} quarantining {}, which the ledger does not account for. If etcd was restored "
      "from a backup, this can be confirmed data",
      fork_id, file_name);
  GetMetrics().quarantined_files.Increment();
  return directory.QuarantineFile(fork_id, file_name);
}

}  // namespace flockfork
