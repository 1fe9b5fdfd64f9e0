#include "admin/disk_audit.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/replica_repair.h"
#include "base/random.h"
#include "results/replica_file.h"
#include "store/fork_store.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

DataDirectory::FileKey GetFileKey(const ReplicaEntry& entry) {
  return {entry.fork_id, GetReplicaFileName(entry.clone_id, entry.digest)};
}

// While a clone runs, the commit of any of its files may be waiting for etcd.
bool IsNeeded(const proto::MemberRecord& clone, uint32_t clone_id, const std::string& host_name,
              const std::string& file_name) {
  return clone.state() == proto::MemberRecord::RUNNING ||
         (GetReplicaFileName(clone_id, clone.result().digest()) == file_name &&
          std::ranges::count(clone.result().replica_hosts(), host_name) > 0);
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
  FF_RETURN_IF_ERROR(AdoptLedger(entries));
  // Deletion comes first, because it makes room for the restored replicas.
  absl::Status status = DeleteOrphanForks();
  status.Update(DeleteOrphanReplicas(entries));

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
  return status;
}

// A ledger that is not the one the files were written under says nothing about them. They may be
// the only copies, after the loss or rollback of etcd's data or a mistake in the configuration.
absl::Status DiskAudit::AdoptLedger(const std::vector<ReplicaEntry>& entries) {
  FF_ASSIGN_OR_RETURN(const std::string pool_id,
                      HostCatalog(context_.etcd).GetPoolId(GetEtcdDeadline()));
  const std::string previous_pool_id = directory_.ReadPoolId();
  if (previous_pool_id == pool_id) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const auto fork_ids, ListOrphanForks());
  for (const std::string& fork_id : fork_ids) {
    spdlog::warn("fork_id={} is not in this pool's ledger; quarantining its files", fork_id);
    FF_RETURN_IF_ERROR(directory_.QuarantineFork(fork_id));
  }
  if (!previous_pool_id.empty()) {
    for (const UnlistedReplica& replica : ListUnlistedReplicas(entries)) {
      FF_RETURN_IF_ERROR(directory_.QuarantineFile(replica.fork_id, replica.file.name));
    }
  }
  return directory_.WritePoolId(pool_id);
}

// A fork's record is written before any of its files, so a directory of any age can be an orphan.
absl::StatusOr<std::vector<std::string>> DiskAudit::ListOrphanForks() const {
  std::vector<std::string> fork_ids;
  for (const DataDirectory::Entry& fork : directory_.ListForks()) fork_ids.push_back(fork.name);
  FF_ASSIGN_OR_RETURN(const auto existing_ids,
                      ForkCatalog(context_.etcd).FindExistingForks(fork_ids, GetEtcdDeadline()));
  std::erase_if(fork_ids, [&](const std::string& id) { return existing_ids.contains(id); });
  return fork_ids;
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

absl::Status DiskAudit::DeleteOrphanForks() {
  FF_ASSIGN_OR_RETURN(const auto fork_ids, ListOrphanForks());
  absl::Status status;
  for (const std::string& fork_id : fork_ids) status.Update(directory_.DeleteFork(fork_id));
  return status;
}

absl::Status DiskAudit::DeleteOrphanReplicas(const std::vector<ReplicaEntry>& entries) {
  for (const auto& [fork_id, clone_id, file] : ListUnlistedReplicas(entries)) {
    if (file.age < kMinOrphanAge) continue;
    const auto state = ForkStore(context_.etcd).ReadMember(fork_id, clone_id, GetEtcdDeadline());
    if (absl::IsUnavailable(state.status())) return state.status();
    if (state.ok() &&
        !IsNeeded(state->members[clone_id], clone_id, context_.GetHostName(), file.name)) {
      FF_RETURN_IF_ERROR(directory_.DeleteFile(fork_id, file.name));
    }
  }
  return absl::OkStatus();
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
