#include "maintenance/disk_audit.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/random.h"
#include "maintenance/replica_repair.h"
#include "maintenance/replica_rules.h"
#include "results/clone_log.h"
#include "results/replica_file.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

// Verifying other hosts' replicas must not delay the next restoration for long.
constexpr Duration kSurplusTimeout = 20s;

DataDirectory::FileKey GetFileKey(const ReplicaEntry& entry) {
  return {entry.fork_id, GetReplicaFileName(entry.clone_id, entry.digest)};
}

// For DeleteUnlistedReplica. Rewrites the clone's record without a change.
absl::StatusOr<bool> FenceListing(const HostContext& context, const std::string& fork_id,
                                  uint32_t clone_id) {
  bool is_unlisted = false;
  const auto rewrite = [&](const proto::ForkRecord&, const proto::MemberRecord& clone) {
    is_unlisted = !HasReplicaOn(clone.result(), context.GetHostName());
    return is_unlisted;
  };
  const auto state =
      ForkStore(context.etcd).UpdateMember(fork_id, clone_id, rewrite, GetEtcdDeadline());
  if (absl::IsNotFound(state.status())) return false;
  FF_RETURN_IF_ERROR(state.status());
  return is_unlisted;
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
  const bool was_accessible = std::exchange(was_accessible_, directory_.IsAccessible());
  return damaged_files_.size() > known_count || (was_accessible && !was_accessible_);
}

absl::Status DiskAudit::RunPass(const std::stop_token& stop_token) {
  ++pass_number_;
  TakeNewDamage();
  FF_ASSIGN_OR_RETURN(
      const auto entries,
      ForkCatalog(context_.etcd).ListReplicas(context_.GetHostName(), GetEtcdDeadline()));
  // Deletion comes first, because it makes room for the restored replicas.
  absl::Status status = CleanForksWithoutRecord();
  status.Update(RecoverQuarantinedResults());
  std::vector<UnlistedReplica> surplus_replicas;
  for (const UnlistedReplica& replica : ListUnlistedReplicas(entries)) {
    if (absl::IsUnavailable(status) || stop_token.stop_requested()) break;
    status.Update(CleanUnlistedReplica(replica, surplus_replicas));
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
  status.Update(CleanSurplusReplicas(std::move(surplus_replicas), stop_token));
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
                                   : QuarantineReplica(directory_, fork_id, file.name));
  }
  directory_.DeleteForkIfEmpty(fork_id);
  return absl::OkStatus();
}

// After a further restore of etcd, from a newer backup. The ledger need not list this host.
absl::Status DiskAudit::RecoverQuarantinedResults() {
  std::vector<std::string> fork_ids;
  for (const auto& fork : directory_.ListQuarantinedForks()) fork_ids.push_back(fork.name);
  FF_ASSIGN_OR_RETURN(const auto existing_ids,
                      ForkCatalog(context_.etcd).FindExistingForks(fork_ids, GetEtcdDeadline()));
  for (const std::string& fork_id : existing_ids) {
    FF_ASSIGN_OR_RETURN(const ForkState state,
                        ForkStore(context_.etcd).ReadFork(fork_id, GetEtcdDeadline()));
    for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
      directory_.RecoverQuarantinedFile(
          fork_id, GetReplicaFileName(clone_id, state.members[clone_id].result().digest()));
      for (uint32_t attempt = 1; attempt <= state.members[clone_id].attempt(); ++attempt) {
        directory_.RecoverQuarantinedFile(fork_id, GetLogFileName(clone_id, attempt));
      }
    }
  }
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

// For replicas that were restored, that an earlier release wrote, or whose commit was interrupted.
void DiskAudit::ConfirmListedReplicas(const std::vector<ReplicaEntry>& entries) const {
  for (const ReplicaEntry& entry : entries) {
    directory_.ConfirmFile(entry.fork_id, GetFileKey(entry).second).IgnoreError();
  }
}

absl::Status DiskAudit::CleanUnlistedReplica(const UnlistedReplica& replica,
                                             std::vector<UnlistedReplica>& surplus_replicas) {
  const auto& [fork_id, clone_id, file] = replica;
  const auto state = ForkStore(context_.etcd).ReadMember(fork_id, clone_id, GetEtcdDeadline());
  // A clone runs only once the record lists it, so etcd has lost that write.
  if (absl::IsOutOfRange(state.status())) return QuarantineReplica(directory_, fork_id, file.name);
  if (!state.ok()) return absl::IsUnavailable(state.status()) ? state.status() : absl::OkStatus();
  const proto::MemberRecord& clone = state->members[clone_id];
  // While a clone runs, the commit of any of its files may be waiting for etcd.
  if (clone.state() == proto::MemberRecord::RUNNING) return absl::OkStatus();
  const proto::ResultRecord& result = clone.result();
  const bool is_in_ledger = GetReplicaFileName(clone_id, result.digest()) == file.name;
  if (is_in_ledger && !result.replica_hosts().empty()) {
    surplus_replicas.push_back(replica);
    return absl::OkStatus();
  }
  // etcd has lost the commit, so the record describes another attempt.
  if (file.is_confirmed && !is_in_ledger) return QuarantineReplica(directory_, fork_id, file.name);
  if (clone.is_result_ruled_out()) return directory_.DeleteFile(fork_id, file.name);
  // A kill ends the record first, and the clone's host then reports whether it had committed.
  const bool is_report_pending = state->record.is_killed() && !clone.has_exited();
  if (file.age < kMinOrphanAge && (clone.has_result() || is_report_pending)) {
    return absl::OkStatus();
  }
  // Either the clone's host was lost just before the commit, or etcd has lost the commit.
  if (!clone.has_result()) return QuarantineReplica(directory_, fork_id, file.name);
  return directory_.DeleteFile(fork_id, file.name);
}

absl::Status DiskAudit::CleanSurplusReplicas(std::vector<UnlistedReplica> replicas,
                                             const std::stop_token& stop_token) {
  std::ranges::shuffle(replicas, std::minstd_rand(GenerateRandom<uint32_t>()));
  const TimePoint deadline = Clock::now() + kSurplusTimeout;
  absl::Status status;
  for (const UnlistedReplica& replica : replicas) {
    if (stop_token.stop_requested()) break;
    if (Clock::now() >= deadline) {
      return absl::DeadlineExceededError("the next pass continues to check the surplus replicas");
    }
    status.Update(DeleteUnlistedReplica(
        directory_, replica.fork_id, replica.file.name,
        [&] { return CheckSurplusReplica(replica, stop_token); },
        [&] { return FenceListing(context_, replica.fork_id, replica.clone_id); }));
  }
  return status;
}

absl::StatusOr<bool> DiskAudit::CheckSurplusReplica(const UnlistedReplica& replica,
                                                    const std::stop_token& stop_token) {
  const auto& [fork_id, clone_id, file] = replica;
  const auto state = ForkStore(context_.etcd).ReadMember(fork_id, clone_id, GetEtcdDeadline());
  if (absl::IsNotFound(state.status())) return false;
  FF_RETURN_IF_ERROR(state.status());
  const auto result = MakeResultReference(fork_id, clone_id, state->members[clone_id].result());
  const std::string& host_name = context_.GetHostName();
  if (GetReplicaFileName(clone_id, result.record().digest()) != file.name ||
      result.record().replica_hosts().empty() || HasReplicaOn(result.record(), host_name)) {
    return false;
  }
  const ReplicaClient client = context_.MakeReplicaClient();
  // Since the directory's listing, a move can have replaced the file, and not yet have listed it.
  const bool is_old = directory_.ReadFileAge(fork_id, file.name) >= kMinOrphanAge;
  return ReconcileSurplusReplica(
      context_.hosts, host_name, DescribeListedResult(client, result, stop_token), is_old,
      [&](const std::string& old_name) {
        return ReplicaPlacement(context_.etcd, client, stop_token)
            .ReplaceHost(result, old_name, {.host_name = host_name, .allows_drain = true});
      });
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
  // This disk is full or broken.
  return ReplicaPlacement(context_.etcd, context_.MakeReplicaClient(), stop_token)
      .MoveReplica(*result, host_name, ReplicaPlacement::MoveReason::kLoss);
}

}  // namespace flockfork
