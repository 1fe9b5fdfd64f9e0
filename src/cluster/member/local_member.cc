#include "cluster/member/local_member.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/sleep.h"
#include "base/status.h"
#include "cluster/guest_error.h"
#include "cluster/member/member_rules.h"
#include "cluster/member/task_outcome_check.h"
#include "results/replica_file.h"
#include "results/replica_placement.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

// A read holds a chunk in its message, encoded and decoded.
constexpr uint64_t kReadOverheadBytes = 3 * kChunkBytes;
constexpr Duration kCommitRetryDelay = 200ms;

// The list of an elastic fork can have grown before its last known clone ended.
bool AreAllClonesFinal(const ForkState& state) {
  return state.IsCommitted() && !FindRunningClone(state) &&
         (!state.record.is_elastic() || IsSnapshot(state));
}

}  // namespace

LocalMember::LocalMember(const ClusterContext& context, MemberIdentity identity,
                         bool stdout_is_result, std::shared_ptr<ForkView> view)
    : context_(context),
      identity_(std::move(identity)),
      stdout_is_result_(stdout_is_result),
      view_(std::move(view)),
      messenger_(context, identity_, view_),
      barrier_(context.forks, identity_, view_),
      read_account_(context.admission),
      read_ranges_(context.config, identity_.fork_id) {
  if (identity_.is_recovered) read_clone_ids_ = read_ranges_.LoadRanges();
}

absl::StatusOr<proto::MemberRecord> LocalMember::ReadMember(uint32_t member_id) {
  FF_RETURN_IF_ERROR(messenger_.CheckMemberId(member_id));
  if (identity_.is_elastic && !view_->GetState()->IsCommitted()) {  // It can stay queued.
    FF_ASSIGN_OR_RETURN(
        const ForkState state,
        context_.forks.ReadMember(identity_.fork_id, member_id, GetStoreDeadline()));
    return state.members[member_id];
  }
  FF_ASSIGN_OR_RETURN(
      const SharedForkState known,
      view_->WaitForState([](const ForkState&) { return true; }, {.deadline = GetStoreDeadline()}));
  if (IsFinal(known->members[member_id])) return known->members[member_id];
  const auto fresh = context_.forks.ReadMember(identity_.fork_id, member_id, Clock::now() + 1s);
  if (fresh.ok()) view_->ApplyMembers(*fresh);
  const SharedForkState state = view_->GetState();
  return (state->IsCommitted() ? state : known)->members[member_id];
}

absl::StatusOr<uint32_t> LocalMember::ReadCloneCount() {
  // The caller sets no timeout, and a read can take several seconds after the loss of etcd's
  // leader.
  constexpr Duration kReadTimeout = 15s;
  FF_ASSIGN_OR_RETURN(
      const ForkState state,
      context_.forks.ReadMember(identity_.fork_id, kParentId, Clock::now() + kReadTimeout));
  return state.record.clone_hosts_size();
}

absl::Status LocalMember::UpdateRecord(const ForkStore::MemberMutation& mutate,
                                       TimePoint deadline) {
  const auto mutate_and_confirm = [&](const proto::ForkRecord& fork, proto::MemberRecord& member) {
    const bool was_final = IsFinal(member);
    absl::StatusOr<bool> is_changed = mutate(fork, member);
    if (is_changed.value_or(false) && !was_final &&
        MayFailFork(*view_->GetState(), identity_.member_id, member)) {
      // Not repeated after a failure, which can take all the time until `deadline`.
      is_task_outcome_unconfirmed_ =
          is_task_outcome_unconfirmed_ || !ConfirmTaskOutcome(context_.channels, fork);
      member.set_is_task_outcome_unconfirmed(is_task_outcome_unconfirmed_);
    }
    return is_changed;
  };
  FF_ASSIGN_OR_RETURN(
      const ForkState state,
      context_.forks.UpdateKnownMember(identity_.fork_id, *view_->GetState(), identity_.member_id,
                                       mutate_and_confirm, deadline));
  view_->ApplyMembers(state);
  return absl::OkStatus();
}

absl::Status LocalMember::CommitResult(const ResultReader& read) {
  if (identity_.member_id == kParentId) {
    return MakeGuestError(EPERM, "only a clone can commit a result");
  }
  if (stdout_is_result_) {
    return MakeGuestError(EINVAL, "the result of this fork is each clone's standard output");
  }
  // Replicas are named by attempt, so a second call must not store while the first may succeed.
  const absl::MutexLock lock(&commit_mutex_);
  if (has_committed_) {
    return MakeGuestError(EALREADY, "this clone ID has already committed its result");
  }
  FF_ASSIGN_OR_RETURN(const proto::ResultRecord result, StoreResult(read));
  return RecordResult(result, /*is_fresh=*/true);
}

absl::StatusOr<proto::ResultRecord> LocalMember::StoreResult(const ResultReader& read) {
  const std::stop_token stop_token = commit_stop_source_.get_token();
  if (stop_token.stop_requested()) return absl::CancelledError("the attempt has ended");
  auto result = context_.results.ReplicateResult(
      identity_.fork_id, identity_.member_id, identity_.attempt, read,
      [this] { return ListReplicaHosts(); }, stop_token);
  if (absl::IsResourceExhausted(result.status())) {
    return MakeGuestError(ENOSPC, result.status().message());
  }
  return result;
}

absl::Status LocalMember::RecordResult(proto::ResultRecord result, bool is_fresh) {
  const auto accept = [&](const proto::ForkRecord&,
                          proto::MemberRecord& member) -> absl::StatusOr<bool> {
    // Only this call writes a result of this attempt, so that is the effect of an earlier try.
    if (member.has_result() && member.result().attempt() == identity_.attempt) {
      result = member.result();
      return false;
    }
    FF_RETURN_IF_ERROR(AcceptResult(result, GetUnixMicroseconds(), member));
    return true;
  };
  const std::stop_token stop_token = commit_stop_source_.get_token();
  ReplicaPlacement placement(context_.forks.GetEtcdClient(), context_.results.GetReplicaClient(),
                             stop_token);
  const auto write_ledger = [&]() -> absl::Status {
    if (stop_token.stop_requested()) return absl::CancelledError("the attempt has ended");
    if (!std::exchange(is_fresh, false)) {
      FF_ASSIGN_OR_RETURN(
          ForkState state,
          context_.forks.ReadMember(identity_.fork_id, identity_.member_id, GetStoreDeadline()));
      view_->ApplyMembers(state);
      FF_ASSIGN_OR_RETURN(const bool needs_write,
                          accept(state.record, state.members[identity_.member_id]));
      if (!needs_write) return absl::OkStatus();
      FF_ASSIGN_OR_RETURN(result, context_.results.ReplaceLostReplicas(
                                      identity_.fork_id, identity_.member_id, result, stop_token));
    }
    auto reference = MakeResultReference(identity_.fork_id, identity_.member_id, result);
    FF_RETURN_IF_ERROR(placement.AvoidDrainingHosts(reference));
    result = reference.record();
    return UpdateRecord(accept, GetStoreDeadline());
  };
  absl::Status status;
  while (absl::IsUnavailable(status = write_ledger()))
    SleepUnlessStopped(kCommitRetryDelay, stop_token);
  FF_RETURN_IF_ERROR(status);
  has_committed_ = true;
  return placement.ConfirmResult(
      MakeResultReference(identity_.fork_id, identity_.member_id, result));
}

// Starts with the next clone's host, so that each host of a fork stores two results.
std::vector<proto::HostReference> LocalMember::ListReplicaHosts() const {
  const auto state =
      view_->WaitForState([](const ForkState&) { return true; }, {.deadline = Clock::now() + 1s});
  std::vector<proto::HostReference> hosts;
  for (uint32_t step = 0; state.ok() && step < identity_.clone_count; ++step) {
    const auto& clone = (*state)->members[1 + (identity_.member_id + step) % identity_.clone_count];
    if (clone.has_host()) hosts.push_back(clone.host());
  }
  return hosts;
}

absl::Status LocalMember::ReadResult(
    uint32_t clone_id, uint64_t offset, size_t capacity, const WaitLimit& limit,
    const std::function<absl::Status(std::span<const std::byte>)>& deliver) {
  FF_ASSIGN_OR_RETURN(const BufferAccount::Charge charge,
                      read_account_.WaitForCharge(capacity + kReadOverheadBytes, limit));
  std::string buffer;
  FF_RETURN_IF_ERROR(FetchResult(clone_id, offset, capacity, buffer));
  return deliver(std::as_bytes(std::span(buffer)));
}

absl::Status LocalMember::FetchResult(uint32_t clone_id, uint64_t offset, size_t capacity,
                                      std::string& buffer) {
  const auto read_replica = [&](const proto::MemberRecord& clone) -> absl::Status {
    if (!clone.has_result()) {
      return MakeGuestError(ENOENT, absl::StrFormat("clone %d has no committed result", clone_id));
    }
    const proto::ResultRecord& result = clone.result();
    buffer.resize(
        std::min<uint64_t>(capacity, result.size_bytes() - std::min(offset, result.size_bytes())));
    FF_ASSIGN_OR_RETURN(const size_t size_bytes,
                        context_.results.ReadResult(identity_.fork_id, clone_id, result, offset,
                                                    std::as_writable_bytes(std::span(buffer))));
    buffer.resize(size_bytes);
    TrackCollection(clone_id, result, offset, size_bytes);
    return absl::OkStatus();
  };
  const absl::Status membership = messenger_.CheckMemberId(clone_id);
  if (GetGuestErrorNumber(membership) == EINVAL) return read_replica({});
  FF_RETURN_IF_ERROR(membership);

  const SharedForkState known = view_->GetState();
  if (known->IsCommitted() && read_replica(known->members[clone_id]).ok()) return absl::OkStatus();
  // The view may predate the commit, or a repair that moved the replicas.
  FF_ASSIGN_OR_RETURN(const ForkState fresh,
                      context_.forks.ReadMember(identity_.fork_id, clone_id, GetStoreDeadline()));
  view_->ApplyMembers(fresh);
  return read_replica(fresh.members[clone_id]);
}

// A result may expire only after the parent has read every byte of it.
void LocalMember::TrackCollection(uint32_t clone_id, const proto::ResultRecord& result,
                                  uint64_t offset, size_t size_bytes) {
  if (identity_.member_id != kParentId || result.is_collected()) return;
  const absl::MutexLock lock(&collection_mutex_);
  if (read_ranges_.AddRange(clone_id, offset, offset + size_bytes, result.size_bytes())) {
    read_clone_ids_.insert(clone_id);
  }
}

absl::Status LocalMember::RecordReadResults() {
  absl::ReleasableMutexLock lock(&collection_mutex_);
  std::set<uint32_t> clone_ids = std::exchange(read_clone_ids_, {});
  lock.Release();
  if (clone_ids.empty()) return absl::OkStatus();
  const auto add_ids = [&](const proto::ForkRecord&, proto::MemberRecord& parent) {
    clone_ids.insert(parent.read_clone_ids().begin(), parent.read_clone_ids().end());
    if (std::cmp_equal(clone_ids.size(), parent.read_clone_ids_size())) return false;
    parent.mutable_read_clone_ids()->Assign(clone_ids.begin(), clone_ids.end());
    return true;
  };
  absl::Status status = UpdateRecord(add_ids, Clock::now() + 1s);
  if (absl::IsUnavailable(status)) {
    const absl::MutexLock retry_lock(&collection_mutex_);
    read_clone_ids_.merge(clone_ids);
  }
  return status;
}

absl::StatusOr<size_t> LocalMember::JoinClones(const WaitLimit& limit) {
  FF_RETURN_IF_ERROR(CheckIsParent("ff_join_clones"));
  const auto state = view_->WaitForState(AreAllClonesFinal, limit);
  if (state.ok()) return (*state)->CountClones(proto::MemberRecord::SUCCEEDED);
  if (!absl::IsDeadlineExceeded(state.status())) return state.status();

  // The view lags behind the store, which matters to a caller with a short timeout. Such a caller
  // may poll, so the whole fork is read only if one small read does not settle the answer.
  const TimePoint deadline = Clock::now() + 100ms;
  if (const auto clone_id = FindRunningClone(*view_->GetState())) {
    const auto one = context_.forks.ReadMember(identity_.fork_id, *clone_id, deadline);
    if (!one.ok() || !IsFinal(one->members[*clone_id])) {
      return AddContext(state.status(), "clones are still running");
    }
  }
  const auto fresh = context_.forks.ReadFork(identity_.fork_id, deadline + 100ms);
  if (!fresh.ok() || !AreAllClonesFinal(*fresh)) {
    return AddContext(state.status(), "clones are still running");
  }
  return fresh->CountClones(proto::MemberRecord::SUCCEEDED);
}

absl::Status LocalMember::KillClones() {
  FF_RETURN_IF_ERROR(CheckIsParent("ff_kill_clones"));
  FF_RETURN_IF_ERROR(context_.forks.KillFork(identity_.fork_id, Clock::now() + 10s));
  // The clones are fenced now. Their processes end a moment later, except on unreachable hosts.
  const auto is_finished = [](const ForkState& state) {
    return state.record.phase() == proto::ForkRecord::FINISHED;
  };
  view_->WaitForState(is_finished, {.deadline = Clock::now() + 2s}).IgnoreError();
  return absl::OkStatus();
}

absl::Status LocalMember::CheckIsParent(const char* function_name) const {
  if (identity_.member_id == kParentId) return absl::OkStatus();
  return MakeGuestError(EPERM, absl::StrCat("only the parent can call ", function_name));
}

}  // namespace flockfork
