#include "store/fork_store.h"

#include <spdlog/spdlog.h>

#include "store/etcd/etcd_requests.h"
#include "store/schema.h"

namespace flockfork {
namespace {

using proto::ForkRecord;
using proto::MemberRecord;

// Each member key costs one comparison and one put.
constexpr int kMembersPerTransaction = kMaxTransactionOperations - 1;

// A write with an unknown outcome is repeated too: the next read shows whether it took effect.
bool ShouldRetry(const absl::Status& status, TimePoint deadline) {
  return absl::IsAborted(status) || (absl::IsUnavailable(status) && Clock::now() < deadline);
}

bool MarkCollected(MemberRecord& clone) {
  if (!clone.has_result() || clone.result().is_collected()) return false;
  clone.mutable_result()->set_is_collected(true);
  return true;
}

proto::ForkSummary SummarizeFork(const ForkState& state) {
  const ForkRecord& record = state.record;
  proto::ForkSummary summary;
  summary.set_fork_id(record.fork_id());
  summary.set_owner_uid(record.owner_uid());
  summary.set_parent_host(record.parent_host().name());
  summary.set_phase(record.phase());
  summary.set_state(state.GetOverallState());
  summary.set_clone_count(record.clone_hosts_size());
  summary.set_created_unix_us(record.created_unix_us());
  summary.set_finished_unix_us(record.finished_unix_us());
  summary.set_program(record.command().substr(0, record.command().find(' ')));
  summary.set_label(record.label());
  summary.set_container_id(record.container_id());
  return summary;
}

absl::StatusOr<ForkState> DecodeFork(const std::string& fork_id, const etcd::TxnResponse& reads) {
  ForkDecoder decoder(fork_id, /*keeps_paging_samples=*/true);
  for (const etcd::OperationResponse& read : reads.responses()) {
    for (const etcd::KeyValue& entry : read.range().entries()) {
      FF_RETURN_IF_ERROR(decoder.ApplyPut(entry));
    }
  }
  ForkState state = decoder.GetState(reads.header().revision());
  if (state.record_revision == 0) return MakeForkNotFoundError(fork_id);
  return state;
}

// Returns a transaction with as many of the changes of `mutate` as fit.
etcd::TxnRequest MakeCloneUpdate(const ForkState& state, const ForkStore::CloneMutation& mutate) {
  const std::string& fork_id = state.record.fork_id();
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireKey(GetRecordKey(fork_id));
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    MemberRecord member = state.members[clone_id];
    if (!mutate(clone_id, member)) continue;
    const std::string key = GetMemberKey(fork_id, clone_id);
    *request.add_comparisons() = RequireRevision(key, state.member_revisions[clone_id]);
    *request.add_on_success() = MakeRecordPut(key, member);
    if (request.on_success_size() == kMembersPerTransaction ||
        request.ByteSizeLong() >= kFullTransactionBytes) {
      break;
    }
  }
  return request;
}

// A creating write that timed out can arrive after the fork has run and been removed, and even
// after its tombstone has been deleted.
etcd::TxnRequest RequireNoRemoval(etcd::TxnRequest request, const std::string& fork_id,
                                  int64_t known_revision) {
  *request.add_comparisons() = RequireRevision(kTombstonePrefix + fork_id, 0);
  etcd::Comparison& no_later_trim = *request.add_comparisons() =
      RequireRevision(kLastTrimKey, known_revision + 1);
  no_later_trim.set_relation(etcd::Comparison::LESS);
  return request;
}

// Returns the condition under which `record` may replace that of `state`. Besides the clones' own
// states, only their number and task_outcome determine the fork's state. So these two change only
// while it is RUNNING, and a final state never changes.
absl::StatusOr<std::optional<etcd::Comparison>> RequireUndecidedOutcome(const ForkState& state,
                                                                        const ForkRecord& record) {
  if (IsLaunching(state.record) || (record.clone_hosts_size() == state.record.clone_hosts_size() &&
                                    record.task_outcome() == state.record.task_outcome())) {
    return std::nullopt;
  }
  // A fork that is final with TASKS_FINISHED has only succeeded clones, so it has the same state
  // without an outcome.
  const bool is_withdrawal = state.record.task_outcome() == ForkRecord::TASKS_FINISHED &&
                             record.task_outcome() == ForkRecord::NO_TASK_OUTCOME;
  if ((state.AwaitsOwner() || is_withdrawal) &&
      record.clone_hosts_size() == state.record.clone_hosts_size())
    return std::nullopt;
  const std::optional<uint32_t> clone_id = FindRunningClone(state);
  if (!state.IsCommitted() || !clone_id) {
    return absl::AbortedError("cannot add clones or set task_outcome, because the fork is final");
  }
  return RequireRevision(GetMemberKey(record.fork_id(), *clone_id),
                         state.member_revisions[*clone_id]);
}

}  // namespace

proto::ActiveFork DescribeActiveFork(const ForkRecord& record) {
  proto::ActiveFork fork;
  *fork.mutable_clone_host_names() = record.preferred_host_names();
  for (const auto& host : record.clone_hosts()) fork.add_clone_host_names(host.name());
  fork.set_core_count(record.requirements().core_count());
  fork.set_memory_bytes(record.requirements().memory_bytes());
  fork.set_image_bytes(record.image_bytes());
  fork.set_parent_key(std::hash<std::string>()(
      record.stored_image_id().empty()
          ? absl::StrCat(record.parent_host().incarnation(), "/", record.parent_pid(), "/",
                         record.parent_start_id())
          : record.stored_image_id()));
  return fork;
}

absl::StatusOr<ForkState> ForkStore::ReadFork(const std::string& fork_id, TimePoint deadline) {
  FF_RETURN_IF_ERROR(ValidateForkId(fork_id));
  etcd::TxnRequest request;
  *request.add_on_success() = MakeRead(MakePrefixRead(GetForkPrefix(fork_id)));
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  return DecodeFork(fork_id, result.response);
}

absl::StatusOr<ForkState> ForkStore::ReadMember(const std::string& fork_id, uint32_t member_id,
                                                TimePoint deadline) {
  FF_RETURN_IF_ERROR(ValidateForkId(fork_id));
  etcd::TxnRequest request;
  for (const std::string& key :
       {GetRecordKey(fork_id), GetCoordinatorKey(fork_id), GetMemberKey(fork_id, member_id)}) {
    *request.add_on_success() = MakeRead(MakeKeyRead(key));
  }
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  FF_ASSIGN_OR_RETURN(ForkState state, DecodeFork(fork_id, result.response));
  if (member_id >= state.members.size()) {
    return absl::OutOfRangeError(absl::StrFormat("fork %s has %d clones and no clone %d", fork_id,
                                                 state.members.size() - 1, member_id));
  }
  return state;
}

absl::StatusOr<int64_t> ForkStore::WriteRecord(const ForkRecord& record, int64_t expected_revision,
                                               int64_t lease_id, TimePoint deadline,
                                               const std::optional<etcd::Comparison>& condition) {
  const std::string& fork_id = record.fork_id();
  FF_RETURN_IF_ERROR(ValidateForkId(fork_id));
  ForkState state = MakeInitialState(record, expected_revision);
  if (record.phase() == ForkRecord::FINISHED) {
    FF_ASSIGN_OR_RETURN(ForkState stored_state, ReadFork(fork_id, deadline));
    state.members = std::move(stored_state.members);
  }

  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(GetRecordKey(fork_id), expected_revision);
  if (condition) *request.add_comparisons() = *condition;
  *request.add_on_success() = MakeRecordPut(GetRecordKey(fork_id), record);
  *request.add_on_success() = MakeRecordPut(kSummaryPrefix + fork_id, SummarizeFork(state));
  const auto update_index = [&](const std::string& key, bool is_listed) {
    *request.add_on_success() =
        is_listed ? MakeRecordPut(key, DescribeActiveFork(record)) : MakeDelete(key);
  };
  const bool is_queued = record.phase() == ForkRecord::QUEUED;
  update_index(kQueuedForkPrefix + fork_id, is_queued);
  update_index(kActiveForkPrefix + fork_id, !is_queued && !state.HasEnded());
  if (state.HasEnded()) {
    *request.add_on_success() = MakeDelete(GetCoordinatorKey(fork_id));
  } else if (lease_id != 0) {
    *request.add_on_success() =
        MakePut(GetCoordinatorKey(fork_id), record.coordinator().name(), lease_id);
  }
  if (expected_revision != 0) return CompareAndSwap(std::move(request), fork_id, deadline);
  while (true) {
    auto revision = CompareAndSwap(RequireNoRemoval(request, fork_id, etcd_.GetKnownRevision()),
                                   fork_id, deadline);
    if (!absl::IsNotFound(revision.status())) return revision;
    FF_ASSIGN_OR_RETURN(const auto tombstone,
                        etcd_.ReadRange(MakeKeyRead(kTombstonePrefix + fork_id), deadline));
    if (!tombstone.entries().empty()) return revision;
  }
}

absl::Status ForkStore::ReplaceRecord(const ForkState& state, const ForkRecord& record,
                                      TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const auto condition, RequireUndecidedOutcome(state, record));
  return WriteRecord(record, state.record_revision, /*lease_id=*/0, deadline, condition).status();
}

absl::StatusOr<int64_t> ForkStore::WriteMember(const std::string& fork_id, uint32_t member_id,
                                               const MemberRecord& member,
                                               int64_t expected_revision, int64_t record_revision,
                                               TimePoint deadline,
                                               const std::optional<etcd::Comparison>& condition) {
  const std::string key = GetMemberKey(fork_id, member_id);
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(key, expected_revision);
  *request.add_comparisons() = record_revision == 0
                                   ? RequireKey(GetRecordKey(fork_id))
                                   : RequireRevision(GetRecordKey(fork_id), record_revision);
  if (condition) *request.add_comparisons() = *condition;
  *request.add_on_success() = MakeRecordPut(key, member);
  for (const std::string& host_name : member.result().replica_hosts()) {
    *request.add_on_success() =
        MakePut(GetReplicaKey(host_name, fork_id, member_id), member.result().digest());
  }
  return CompareAndSwap(std::move(request), fork_id, deadline);
}

// The first operation of `request` puts the key that the first comparison tests.
absl::StatusOr<int64_t> ForkStore::CompareAndSwap(etcd::TxnRequest request,
                                                  const std::string& fork_id, TimePoint deadline) {
  const etcd::PutRequest& put = request.on_success(0).put();
  etcd::RangeRequest record_read = MakeKeyRead(GetRecordKey(fork_id));
  record_read.set_keys_only(true);
  *request.add_on_failure() = MakeRead(MakeKeyRead(put.key()));
  *request.add_on_failure() = MakeRead(record_read);

  const auto result = etcd_.RunTransaction(request, deadline);
  if (absl::IsNotFound(result.status())) {
    return absl::FailedPreconditionError("this host's etcd lease has expired");
  }
  FF_RETURN_IF_ERROR(result.status());
  if (result->response.succeeded()) return result->response.header().revision();

  const etcd::KeyValue& current = GetFirstEntry(result->response, 0);
  if (GetFirstEntry(result->response, 1).mod_revision() == 0) return MakeForkNotFoundError(fork_id);
  if (result->was_retried && current.mod_revision() != request.comparisons(0).mod_revision()) {
    if (current.value() == put.value()) return current.mod_revision();
    return absl::UnavailableError(
        absl::StrCat("a write of ", put.key(), " got no response, and the key has changed since"));
  }
  return absl::AbortedError(absl::StrCat("another write preceded the write of ", put.key()));
}

absl::StatusOr<ForkState> ForkStore::UpdateRecord(const std::string& fork_id,
                                                  const RecordMutation& mutate,
                                                  TimePoint deadline) {
  while (true) {
    FF_ASSIGN_OR_RETURN(ForkState state, ReadFork(fork_id, deadline));
    ForkRecord record = state.record;
    FF_ASSIGN_OR_RETURN(const bool is_changed, mutate(record));
    if (!is_changed) return state;
    FF_ASSIGN_OR_RETURN(const auto condition, RequireUndecidedOutcome(state, record));
    const auto revision =
        WriteRecord(record, state.record_revision, /*lease_id=*/0, deadline, condition);
    if (ShouldRetry(revision.status(), deadline)) continue;
    FF_ASSIGN_OR_RETURN(state.record_revision, revision);
    state.record = std::move(record);
    return state;
  }
}

absl::StatusOr<ForkState> ForkStore::UpdateMember(const std::string& fork_id, uint32_t member_id,
                                                  const MemberMutation& mutate,
                                                  TimePoint deadline) {
  while (true) {
    FF_ASSIGN_OR_RETURN(ForkState state, ReadMember(fork_id, member_id, deadline));
    MemberRecord member = state.members[member_id];
    FF_ASSIGN_OR_RETURN(const bool is_changed, mutate(state.record, member));
    if (!is_changed) return state;
    const auto revision = WriteMember(fork_id, member_id, member, state.member_revisions[member_id],
                                      state.record_revision, deadline);
    if (ShouldRetry(revision.status(), deadline)) continue;
    FF_ASSIGN_OR_RETURN(state.member_revisions[member_id], revision);
    state.members[member_id] = std::move(member);
    return state;
  }
}

absl::StatusOr<ForkState> ForkStore::UpdateKnownMember(const std::string& fork_id,
                                                       const ForkState& known, uint32_t member_id,
                                                       const MemberMutation& mutate,
                                                       TimePoint deadline) {
  // A watch omits the paging samples, which a write must keep.
  if (known.IsCommitted() && known.record_revision != 0 && !known.members[member_id].has_paging()) {
    ForkState state = known;
    proto::MemberRecord& member = state.members[member_id];
    if (mutate(state.record, member).value_or(false)) {
      const auto revision =
          WriteMember(fork_id, member_id, member, state.member_revisions[member_id],
                      state.record_revision, deadline);
      if (revision.ok()) {
        state.member_revisions[member_id] = *revision;
        return state;
      }
    }
  }
  return UpdateMember(fork_id, member_id, mutate, deadline);
}

absl::Status ForkStore::KillFork(const std::string& fork_id, TimePoint deadline,
                                 ForkRecord::KillCause cause) {
  const auto mark_killed = [cause](ForkRecord& record) {
    if (IsLaunching(record)) {
      record.set_phase(ForkRecord::ABORTED);
      record.set_abort_reason("killed");
      record.set_finished_unix_us(GetUnixMicroseconds());
    } else if (IsTaskOutcomePending(record) && cause == ForkRecord::KILL_REQUEST) {
      AbandonTaskOutcome(record);
    } else if (record.phase() != ForkRecord::COMMITTED || record.is_killed()) {
      return false;
    }
    record.set_is_killed(true);
    record.set_kill_cause(cause);
    return true;
  };
  FF_ASSIGN_OR_RETURN(const ForkState state, UpdateRecord(fork_id, mark_killed, deadline));
  if (!state.IsCommitted()) return absl::OkStatus();
  // Only its host knows whether a clone has exited.
  if (cause == ForkRecord::TASK_QUEUE_ENDED && SparesExitedClones(state.record)) {
    return absl::OkStatus();
  }
  return FailRunningClones(state.record, "killed", deadline).status();
}

absl::StatusOr<ForkState> ForkStore::FailRunningClones(const ForkRecord& record,
                                                       const std::string& reason,
                                                       TimePoint deadline) {
  const auto fail_clone = [&](uint32_t /*clone_id*/, MemberRecord& clone) {
    if (clone.state() != MemberRecord::RUNNING) return false;
    clone.set_state(MemberRecord::FAILED);
    clone.set_failure_reason(reason);
    clone.set_is_task_outcome_unconfirmed(MayLackTaskOutcome(record));
    clone.set_ended_unix_us(GetUnixMicroseconds());
    return true;
  };
  return UpdateClones(record.fork_id(), fail_clone, deadline);
}

absl::StatusOr<ForkState> ForkStore::UpdateClones(const std::string& fork_id,
                                                  const CloneMutation& mutate, TimePoint deadline) {
  while (true) {
    FF_ASSIGN_OR_RETURN(ForkState state, ReadFork(fork_id, deadline));
    const etcd::TxnRequest request = MakeCloneUpdate(state, mutate);
    if (request.on_success().empty()) return state;
    FF_RETURN_IF_ERROR(etcd_.RunTransaction(request, deadline).status());
  }
}

absl::Status ForkStore::MarkResultCollected(const std::string& fork_id, uint32_t clone_id,
                                            TimePoint deadline) {
  const auto mark = [](const ForkRecord&, MemberRecord& clone) { return MarkCollected(clone); };
  return UpdateMember(fork_id, clone_id, mark, deadline).status();
}

absl::Status ForkStore::MarkResultsCollected(const std::string& fork_id,
                                             const std::set<uint32_t>& clone_ids,
                                             TimePoint deadline) {
  const auto mark = [&](uint32_t clone_id, MemberRecord& clone) {
    return clone_ids.contains(clone_id) && MarkCollected(clone);
  };
  return UpdateClones(fork_id, mark, deadline).status();
}

absl::Status ForkStore::WriteOccupiedHosts(const ForkState& state,
                                           std::span<const std::string> host_names,
                                           TimePoint deadline) {
  const std::string& fork_id = state.record.fork_id();
  proto::ActiveFork fork = DescribeActiveFork(state.record);
  *fork.mutable_clone_host_names() = {host_names.begin(), host_names.end()};
  FF_ASSIGN_OR_RETURN(
      const bool is_written,
      RunOperationIf(etcd_, RequireRevision(GetRecordKey(fork_id), state.record_revision),
                     MakeRecordPut(kActiveForkPrefix + fork_id, fork), deadline));
  return is_written ? absl::OkStatus() : absl::AbortedError("record_revision has changed");
}

absl::StatusOr<PoolActivity> ForkStore::ReadPoolActivity(uint64_t affinity_key,
                                                         TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(
      const auto reads,
      RunOperations(etcd_,
                    {MakeRead(MakePrefixRead(kActiveForkPrefix)), MakeCountRead(kQueueEntryPrefix),
                     MakeRead(MakeKeyRead(kLastDrainKey)),
                     MakeRead(MakePrefixRead(GetImageListingPrefix(affinity_key)))},
                    deadline));
  PoolActivity activity{.has_queue = reads.at(1).range().count() > 0,
                        .images = PoolImageListings(reads.at(3).range())};
  for (const etcd::KeyValue& entry : reads.at(0).range().entries()) {
    FF_ASSIGN_OR_RETURN(activity.forks.emplace_back(), DecodeRecord<proto::ActiveFork>(entry));
  }
  for (const etcd::KeyValue& entry : reads.at(2).range().entries()) {
    activity.drain_revision = entry.mod_revision();
  }
  return activity;
}

std::unique_ptr<ForkWatch> ForkStore::WatchFork(const std::string& fork_id,
                                                std::function<void(const ForkState&)> on_change) {
  auto apply_update = [fork_id, decoder = ForkDecoder(fork_id, /*keeps_paging_samples=*/false),
                       on_change = std::move(on_change)](const WatchUpdate& update) mutable {
    if (update.IsHeartbeat()) return;
    if (update.is_snapshot) decoder.DeleteAllKeys();
    for (const etcd::Event& event : update.events) {
      if (event.type() == etcd::Event::DELETE) {
        decoder.ApplyDelete(event.entry().key());
      } else if (const absl::Status status = decoder.ApplyPut(event.entry()); !status.ok()) {
        spdlog::error("fork_id={} {}", fork_id, status.ToString());
      }
    }
    on_change(decoder.GetState(update.revision));
  };
  return etcd_.GetWatcher().WatchPrefix(GetForkPrefix(fork_id), std::move(apply_update));
}

}  // namespace flockfork
