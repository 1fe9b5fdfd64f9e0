#include "job_service/restore_recovery.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "client/forgotten_fork.h"
#include "etcd_member/job_cluster_key.h"
#include "job_service/records/job_store.h"
#include "maintenance/host_context.h"
#include "protocol/fork_id.h"
#include "results/replica_file.h"

namespace flockfork {
namespace {

constexpr int kJobsPerPage = 64;
constexpr size_t kConcurrentUpdateCount = 8;
constexpr char kRestoreReason[] =
    "etcd was restored from a backup in which the job had not finished; check its output, and "
    "submit it again if necessary";

absl::Status EndRestoredJob(EtcdClient& etcd, const std::string& job_id) {
  const auto end_job = [](StoredJob& job) {
    if (job.revision == 0 || job.IsFinal()) return absl::OkStatus();
    job.record.mutable_summary()->set_failure_reason(kRestoreReason);
    FinalizeJob(job, proto::JobSummary::UNKNOWN, GetUnixMicroseconds());
    return absl::OkStatus();
  };
  const absl::Status status =
      JobStore(etcd).UpdateJob(job_id, /*lease_id=*/0, end_job, GetEtcdDeadline()).status();
  // The scheduler ignores a corrupt record too.
  return absl::IsDataLoss(status) ? absl::OkStatus() : status;
}

// No daemon accepts a job before kJobClusterKey has left `key_revision`.
absl::Status EndRestoredJobs(EtcdClient& etcd, int64_t key_revision) {
  etcd::RangeRequest request = MakePrefixRead(kJobRecordPrefix);
  request.set_limit(kJobsPerPage);
  request.set_keys_only(true);
  while (true) {
    FF_ASSIGN_OR_RETURN(const auto page, etcd.ReadRange(request, GetEtcdDeadline()));
    FF_ASSIGN_OR_RETURN(const etcd::KeyValue key,
                        JobStore(etcd).ReadKey(kJobClusterKey, GetEtcdDeadline()));
    if (page.entries().empty() || key.mod_revision() != key_revision) return absl::OkStatus();
    std::vector<absl::Status> statuses(page.entries_size());
    RunInParallel(statuses.size(), kConcurrentUpdateCount, [&](size_t index) {
      const std::string& job_key = page.entries(static_cast<int>(index)).key();
      statuses[index] = EndRestoredJob(etcd, job_key.substr(sizeof kJobRecordPrefix - 1));
    });
    for (const absl::Status& status : statuses) FF_RETURN_IF_ERROR(status);
    request.set_key(page.entries().rbegin()->key() + '\0');
  }
}

absl::Status ConfirmResultReplicas(const DataDirectory& directory) {
  absl::Status status;
  for (const DataDirectory::Entry& fork : directory.ListForks()) {
    for (const DataDirectory::Entry& file : directory.ListFiles(fork.name)) {
      if (ParseReplicaFileName(file.name))
        status.Update(directory.ConfirmFile(fork.name, file.name));
    }
  }
  return status;
}

}  // namespace

absl::Status RecoverFromEtcdRestore(EtcdClient& etcd, const DataDirectory& directory) {
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range,
                      etcd.ReadRange(MakeKeyRead(kJobClusterKey), GetEtcdDeadline()));
  const uint64_t cluster_id = range.header().cluster_id();
  const uint64_t local_id = directory.ReadClusterId();
  const bool has_left_cluster = local_id != 0 && local_id != cluster_id;
  const etcd::KeyValue key = range.entries().empty() ? etcd::KeyValue() : range.entries(0);
  if (key.value() != absl::StrCat(cluster_id)) {
    // The key is absent after an upgrade, or a restore by an earlier release.
    if (key.mod_revision() != 0 || has_left_cluster) {
      spdlog::warn("etcd has been restored; the jobs that it has as unfinished become unknown");
      FF_RETURN_IF_ERROR(EndRestoredJobs(etcd, key.mod_revision()));
      FF_RETURN_IF_ERROR(
          RunOperationIf(etcd, RequireRevision(kJobClusterKey, key.mod_revision()),
                         MakePut(kRestoreTimeKey, absl::StrCat(GetUnixMicroseconds())),
                         GetEtcdDeadline())
              .status());
    }
    FF_RETURN_IF_ERROR(RunOperationIf(etcd, RequireRevision(kJobClusterKey, key.mod_revision()),
                                      MakePut(kJobClusterKey, absl::StrCat(cluster_id)),
                                      GetEtcdDeadline())
                           .status());
  }
  if (local_id == cluster_id) return absl::OkStatus();
  // A full or failed disk must not keep the daemon from serving. Its next start repeats this.
  absl::Status status = has_left_cluster ? ConfirmResultReplicas(directory) : absl::OkStatus();
  if (status.ok()) status = directory.WriteClusterId(cluster_id);
  if (!status.ok()) spdlog::warn("cannot record etcd's cluster ID: {}", status.ToString());
  return absl::OkStatus();
}

absl::Status ExplainMissingFork(EtcdClient& etcd, const std::string& fork_id) {
  FF_RETURN_IF_ERROR(ValidateForkId(fork_id));
  FF_ASSIGN_OR_RETURN(const auto responses,
                      RunOperations(etcd,
                                    {MakeRead(MakeKeyRead(kRestoreTimeKey)),
                                     MakeRead(MakeKeyRead(kTombstonePrefix + fork_id))},
                                    GetEtcdDeadline()));
  const auto& time_entries = responses[0].range().entries();
  int64_t restore_unix_us = 0;
  const bool is_forgotten = !time_entries.empty() && responses[1].range().entries().empty() &&
                            absl::SimpleAtoi(time_entries[0].value(), &restore_unix_us) &&
                            ParseCallUnixMicroseconds(fork_id) < restore_unix_us;
  const absl::Status error = MakeForkNotFoundError(fork_id);
  if (!is_forgotten) return error;
  return absl::NotFoundError(absl::StrCat(error.message(), ", or ", kForgottenForkText));
}

void NoteEtcdRollback(const DataDirectory& directory) {
  constexpr uint64_t kLostClusterId = 1;  // etcd's IDs are hashes.
  directory.WriteClusterId(kLostClusterId).IgnoreError();
}

}  // namespace flockfork
