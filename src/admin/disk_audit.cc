#include "admin/disk_audit.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/replica_repair.h"
#include "base/random.h"
#include "results/replica_file.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

DataDirectory::FileKey GetFileKey(const ReplicaEntry& entry) {
  return {entry.fork_id, GetReplicaFileName(entry.clone_id, entry.digest)};
}

}  // namespace

// The random start keeps frequent restarts from scrubbing the same replicas each time.
DiskAudit::DiskAudit(const HostContext& context)
    : context_(context),
      directory_(context.data_directory),
      pass_number_(GenerateRandom<uint32_t>()) {}

bool DiskAudit::TakeNewDamage() {
  const size_t known_count = damaged_files_.size();
  damaged_files_.merge(directory_.TakeDamageReports());
  return damaged_files_.size() > known_count;
}

absl::Status DiskAudit::RunPass(const std::stop_token& stop_token) {
  ++pass_number_;
  TakeNewDamage();
  FF_ASSIGN_OR_RETURN(
      const auto entries,
      ForkCatalog(context_.etcd).ListReplicas(context_.GetHostName(), GetEtcdDeadline()));
  // Deletion comes first, because it makes room for the restored replicas.
  absl::Status status = CleanForksWithoutRecord();
  for (const UnlistedReplica& replica : ListUnlistedReplicas(entries)) {
    if (absl::IsUnavailable(status) || stop_token.stop_requested()) break;
    status.Update(CleanUnlistedReplica(replica));
  }

  const auto suspects = std::exchange(damaged_files_, {});
  for (const ReplicaEntry& entry : entries) {
    if (stop_token.stop_requested()) break;
    const DataDirectory::FileKey key = GetFileKey(entry);
    const bool is_scrub_due = (absl::HashOf(key) + pass_number_) % kPassesPerScrub == 0;
    const absl::Status replica_status =
        CheckReplica(entry, is_scrub_due || suspects.contains(key), stop_token);
    if (!replica_status.ok()) damaged_files_.insert(key);
    status.Update(replica_status);
  }
  ConfirmListedReplicas(entries);
  return status;
}

// A fork's record is written before any of its files, so the age of a directory does not matter.
absl::Status DiskAudit::CleanForksWithoutRecord() {
  std::vector<std::string> fork_ids;
  for (const DataDirectory::Entry& fork : directory_.ListForks()) fork_ids.push_back(fork.name);
  FF_ASSIGN_OR_RETURN(const auto existing_ids,
                      ForkCatalog(context_.etcd).FindExistingForks(fork_ids, GetEtcdDeadline()));
  absl::Status status;
  for (const std::string& fork_id : fork_ids) {
    if (absl::IsUnavailable(status)) break;
    if (!existing_ids.contains(fork_id)) status.Update(CleanForkWithoutRecord(fork_id));
  }
  return status;
}

absl::Status DiskAudit::CleanForkWithoutRecord(const std::string& fork_id) {
  const auto tombstone = ForkCatalog(context_.etcd).ReadTombstone(fork_id, GetEtcdDeadline());
  if (!absl::IsNotFound(tombstone.status())) FF_RETURN_IF_ERROR(tombstone.status());
  for (const DataDirectory::Entry& file : directory_.ListFiles(fork_id)) {
    const std::optional<uint32_t> clone_id = ParseReplicaFileName(file.name);
    const bool is_obsolete =
        tombstone.ok() && (!clone_id || IsReplicaObsolete(*tombstone, *clone_id, file));
    FF_RETURN_IF_ERROR(is_obsolete ? directory_.DeleteFile(fork_id, file.name)
                                   : QuarantineFile(fork_id, file.name));
  }
  directory_.DeleteForkIfEmpty(fork_id);
  return absl::OkStatus();
}

std::vector<DiskAudit::UnlistedReplica> DiskAudit::ListUnlistedReplicas(
    const std::vector<ReplicaEntry>& entries) const {
  std::set<DataDirectory::FileKey> listed_files;
  for (const ReplicaEntry& entry : entries) listed_files.insert(GetFileKey(entry));
  std::vector<UnlistedReplica> replicas;
  for (const DataDirectory::Entry& fork : directory_.ListForks()) {
    for (const DataDirectory::Entry& file : directory_.ListFiles(fork.name)) {
      const std::optional<uint32_t> clone_id = ParseReplicaFileName(file.name);
      if (clone_id && !listed_files.contains({fork.name, file.name})) {
        replicas.push_back({fork.name, *clone_id, file});
      }
    }
  }
  return replicas;
}

// For replicas that were restored, that an earlier release wrote, or whose ConfirmReplica was lost.
void DiskAudit::ConfirmListedReplicas(const std::vector<ReplicaEntry>& entries) const {
  for (const ReplicaEntry& entry : entries) {
    directory_.ConfirmFile(entry.fork_id, GetFileKey(entry).second).IgnoreError();
  }
}

absl::Status DiskAudit::CleanUnlistedReplica(const UnlistedReplica& replica) {
  const auto& [fork_id, clone_id, file] = replica;
  const auto state = ForkStore(context_.etcd).ReadMember(fork_id, clone_id, GetEtcdDeadline());
  if (!state.ok()) return absl::IsUnavailable(state.status()) ? state.status() : absl::OkStatus();
  const proto::MemberRecord& clone = state->members[clone_id];
  // While a clone runs, the commit of any of its files may be waiting for etcd.
  if (clone.state() == proto::MemberRecord::RUNNING) return absl::OkStatus();
  const proto::ResultRecord& result = clone.result();
  const bool is_in_ledger = GetReplicaFileName(clone_id, result.digest()) == file.name;
  // etcd has lost the commit, so the record describes another attempt.
  if (file.is_confirmed && !is_in_ledger) return QuarantineFile(fork_id, file.name);
  if (clone.is_result_ruled_out()) return directory_.DeleteFile(fork_id, file.name);
  // A kill ends the record first, and the clone's host then reports whether it had committed.
  const bool is_report_pending = state->record.is_killed() && !clone.has_exited();
  if (file.age < kMinOrphanAge && (clone.has_result() || is_report_pending)) {
    return absl::OkStatus();
  }
  // Either the clone's host was lost just before the commit, or etcd has lost the commit.
  if (!clone.has_result()) return QuarantineFile(fork_id, file.name);

  if (is_in_ledger && !result.replica_hosts().empty()) {
    if (std::ranges::count(result.replica_hosts(), context_.GetHostName()) > 0) {
      return absl::OkStatus();
    }
    // If etcd has lost the move of the result to this host, the listed replicas no longer exist.
    const absl::Status read_status = context_.MakeReplicaClient().ReadResult(
        MakeResultReference(fork_id, clone_id, result), /*offset=*/0, /*size=*/1,
        [](auto&&...) { return absl::OkStatus(); });
    if (!read_status.ok()) return absl::OkStatus();
  }
  return directory_.DeleteFile(fork_id, file.name);
}

absl::Status DiskAudit::QuarantineFile(const std::string& fork_id, const std::string& file_name) {
  spdlog::warn(
      "fork_id={} quarantining {}, which the ledger does not account for. If etcd was restored "
      "from a backup, this can be a confirmed result",
      fork_id, file_name);
  GetMetrics().quarantined_files.Increment();
  return directory_.QuarantineFile(fork_id, file_name);
}

absl::Status DiskAudit::CheckReplica(const ReplicaEntry& entry, bool should_verify,
                                     const std::stop_token& stop_token) {
  if (!should_verify && directory_.OpenFile(entry.fork_id, GetFileKey(entry).second).ok()) {
    return absl::OkStatus();
  }
  const std::string& host_name = context_.GetHostName();
  FF_ASSIGN_OR_RETURN(const auto result, ResolveReplicaEntry(context_, host_name, entry));
  if (!result) return absl::OkStatus();
  const auto check_stop = [&](auto&&...) {
    return stop_token.stop_requested() ? absl::CancelledError("stopping") : absl::OkStatus();
  };
  const absl::Status damage =
      ReadReplicaFile(directory_, *result, 0, result->record().size_bytes(), check_stop);
  if (!absl::IsDataLoss(damage)) return damage;

  const std::string subject = absl::StrCat("fork_id=", entry.fork_id, " clone_id=", entry.clone_id);
  const absl::Status status =
      context_.MakeReplicaClient().RestoreLocalReplica(*result, check_stop, stop_token);
  if (status.ok()) spdlog::info("{} replica restored: {}", subject, std::string(damage.message()));
  if (status.ok() || absl::IsUnavailable(status) || absl::IsDataLoss(status)) {
    return AddContext(status, subject);
  }
  return MoveReplica(context_, host_name, *result, stop_token);  // This disk is full or broken.
}

}  // namespace flockfork
