#include "maintenance/retention.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "proto/control.grpc.pb.h"
#include "results/result_removal.h"
#include "rpc/status.h"
#include "store/etcd/etcd_requests.h"
#include "store/fork_catalog.h"
#include "store/fork_store.h"
#include "store/schema.h"

namespace flockfork {
namespace {

// Uncollected forks can be many, so each pass reads only a few of them again, in rotation.
constexpr int kMaxRechecksPerPass = 16;
constexpr Duration kProcessLookupTimeout = 2s;

}  // namespace

absl::Status Retention::RemoveExpiredForks(int64_t now_unix_us, const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(const std::vector<std::string> fork_ids, ListExpiredForks(now_unix_us));
  std::vector<std::pair<uint64_t, std::string>> queue;
  queue.reserve(fork_ids.size());
  for (const std::string& fork_id : fork_ids) queue.emplace_back(kept_forks_[fork_id], fork_id);
  std::ranges::sort(queue);
  kept_forks_.clear();
  for (const auto& [check_number, fork_id] : queue) kept_forks_[fork_id] = check_number;

  int recheck_count = 0;
  for (const auto& [check_number, fork_id] : queue) {
    if (stop_token.stop_requested()) break;
    if (check_number != 0 && ++recheck_count > kMaxRechecksPerPass) break;
    kept_forks_[fork_id] = ++check_count_;
    const auto fork = ForkStore(context_.etcd).ReadFork(fork_id, GetEtcdDeadline());
    if (absl::IsNotFound(fork.status())) continue;
    FF_RETURN_IF_ERROR(fork.status());
    FF_ASSIGN_OR_RETURN(const bool is_in_use, IsInUse(*fork));
    if (is_in_use) continue;
    FF_RETURN_IF_ERROR(
        RemoveFork(context_.etcd, context_.MakeReplicaClient(), *fork, GetEtcdDeadline()));
    spdlog::info("fork_id={} removed by the retention rule", fork_id);
    GetMetrics().expired_forks.Increment();
  }
  return absl::OkStatus();
}

absl::Status Retention::DecideOrphanedForks(const std::vector<proto::ForkSummary>& forks) {
  constexpr Duration kHostLossTimeout = 5min;  // A daemon can outlive its lease.
  auto previous_loss_times = std::exchange(host_loss_times_, {});
  ForkStore store(context_.etcd);
  for (const proto::ForkSummary& summary : forks) {
    if (summary.state() != proto::ForkSummary::RUNNING) continue;
    const std::string& fork_id = summary.fork_id();
    const auto fork = store.ReadMember(fork_id, /*member_id=*/0, GetEtcdDeadline());
    if (absl::IsUnavailable(fork.status())) return fork.status();
    if (!fork.ok()) continue;
    const proto::HostReference& owner_host = fork->record.has_task_owner()
                                                 ? fork->record.task_owner().host()
                                                 : fork->record.parent_host();
    const auto host = context_.hosts.FindKnownHost(owner_host.name(), GetEtcdDeadline());
    if (!absl::IsNotFound(host.status())) FF_RETURN_IF_ERROR(host.status());
    OwnerState owner_state = proto::ReadOwnerStateReply::RUNNING;
    if (!host.ok()) {
      owner_state = proto::ReadOwnerStateReply::LOST;
    } else if (!context_.hosts.FindLiveHost(host->name(), GetEtcdDeadline()).ok()) {
      host_loss_times_[fork_id] = previous_loss_times.emplace(fork_id, Clock::now()).first->second;
      if (Clock::now() - host_loss_times_[fork_id] > kHostLossTimeout)
        owner_state = proto::ReadOwnerStateReply::LOST;
    } else if (host->incarnation() != owner_host.incarnation()) {
      owner_state = ReadOwnerState(*host, fork->record);
    }
    if (owner_state == proto::ReadOwnerStateReply::RUNNING) continue;
    const auto decide_fork = [owner_state](proto::ForkRecord& record) {
      if (owner_state == proto::ReadOwnerStateReply::EXITED) return AbandonTaskOutcome(record);
      if (!IsTaskOutcomePending(record)) return false;
      record.set_task_outcome(owner_state == proto::ReadOwnerStateReply::CONFIRMED
                                  ? proto::ForkRecord::TASKS_COMPLETE
                                  : proto::ForkRecord::OUTCOME_LOST);
      return true;
    };
    store.UpdateRecord(fork_id, decide_fork, GetEtcdDeadline())
        .IgnoreError();  // The next pass retries.
  }
  return absl::OkStatus();
}

void Retention::AbandonOutcomesOfFailedForks(const std::vector<proto::ForkSummary>& forks) {
  const auto previous_ids = std::exchange(decided_failed_fork_ids_, {});
  ForkStore store(context_.etcd);
  const TimePoint deadline = GetEtcdDeadline();
  int read_count = 0;
  for (const proto::ForkSummary& fork : forks) {
    if (fork.state() != proto::ForkSummary::FAILED || fork.phase() != proto::ForkRecord::FINISHED)
      continue;
    if (previous_ids.contains(fork.fork_id()) ||
        (++read_count <= kMaxRechecksPerPass &&
         store.UpdateRecord(fork.fork_id(), AbandonTaskOutcome, deadline).ok())) {
      decided_failed_fork_ids_.insert(fork.fork_id());
    }
  }
}

Retention::OwnerState Retention::ReadOwnerState(const proto::HostReference& host,
                                                const proto::ForkRecord& record) const {
  if (record.task_owner().start_id().empty()) return proto::ReadOwnerStateReply::LOST;
  proto::ReadOwnerStateRequest request;
  request.set_fork_id(record.fork_id());
  *request.mutable_owner() = record.task_owner();
  grpc::ClientContext call;
  SetDeadline(call, Clock::now() + kProcessLookupTimeout);
  proto::ReadOwnerStateReply reply;
  proto::Control::Stub stub(context_.channels.GetChannel(host));
  return stub.ReadOwnerState(&call, request, &reply).ok() ? reply.state()
                                                          : proto::ReadOwnerStateReply::RUNNING;
}

absl::StatusOr<std::vector<std::string>> Retention::ListExpiredForks(int64_t now_unix_us) {
  FF_ASSIGN_OR_RETURN(auto forks, ForkCatalog(context_.etcd).ListSummaries(GetEtcdDeadline()));
  std::erase_if(forks, [](const proto::ForkSummary& fork) {
    return fork.phase() != proto::ForkRecord::FINISHED &&
           fork.phase() != proto::ForkRecord::ABORTED;
  });
  FF_RETURN_IF_ERROR(DecideOrphanedForks(forks));
  AbandonOutcomesOfFailedForks(forks);
  std::ranges::sort(forks, std::greater(), &proto::ForkSummary::finished_unix_us);
  std::vector<std::string> fork_ids;
  // Failed calls, which are not listed, must not displace forks.
  std::map<proto::ForkRecord::Phase, size_t> newer_counts;
  for (const proto::ForkSummary& fork : forks) {
    const size_t rank = newer_counts[fork.phase()]++;
    const std::chrono::microseconds age(now_unix_us - fork.finished_unix_us());
    if (age > rule_.max_age || (rank >= rule_.max_fork_count && age > kMinAge)) {
      fork_ids.push_back(fork.fork_id());
    }
  }
  return fork_ids;
}

// A fork for which this is false stays so: only a running clone can commit a result.
absl::StatusOr<bool> Retention::IsInUse(const ForkState& fork) {
  if (!fork.IsCommitted()) return false;
  const auto is_uncollected = [](const proto::MemberRecord& member) {
    return member.has_result() && !member.result().is_collected();
  };
  if (fork.GetOverallState() == proto::ForkSummary::RUNNING ||
      std::ranges::any_of(fork.members, is_uncollected)) {
    return true;
  }
  FF_ASSIGN_OR_RETURN(const bool may_await_host, MayAwaitQueueHost(fork.record));
  if (may_await_host) return true;
  return MayHoldHandle(fork);
}

// A job that has lost its queue waits for its daemon, and then takes a missing fork for a removal.
absl::StatusOr<bool> Retention::MayAwaitQueueHost(const proto::ForkRecord& record) {
  if (!record.is_elastic() || !record.has_task_queue_host() || IsKilledByRequest(record) ||
      record.task_outcome() != proto::ForkRecord::NO_TASK_OUTCOME) {
    return false;
  }
  const std::string& name = record.task_queue_host().name();
  const absl::Status status = context_.hosts.FindKnownHost(name, GetEtcdDeadline()).status();
  if (absl::IsNotFound(status)) return false;  // After `flockfork forget`.
  FF_RETURN_IF_ERROR(status);
  if (!context_.hosts.FindLiveHost(name, GetEtcdDeadline()).ok()) {
    last_down_times_[name] = Clock::now();
  }
  return last_down_times_.contains(name) && Clock::now() < last_down_times_.at(name) + kMinAge;
}

// A parent outlives its daemon and its host's lease, so only its host can tell that it has ended.
absl::StatusOr<bool> Retention::MayHoldHandle(const ForkState& fork) const {
  const proto::MemberRecord& parent = fork.members[0];
  if (parent.is_handle_released() || parent.state() == proto::MemberRecord::SUCCEEDED) return false;
  const proto::HostReference& original_host = fork.record.parent_host();
  const auto host = context_.hosts.FindKnownHost(original_host.name(), GetEtcdDeadline());
  if (absl::IsNotFound(host.status())) return false;  // After `flockfork forget`.
  FF_RETURN_IF_ERROR(host.status());
  if (parent.state() == proto::MemberRecord::RUNNING &&
      host->incarnation() == original_host.incarnation()) {
    return true;  // That daemon records the parent's end.
  }
  if (fork.record.parent_start_id().empty()) return false;
  if (!context_.hosts.FindLiveHost(host->name(), GetEtcdDeadline()).ok()) return true;

  proto::FindProcessRequest request;
  request.set_host_name(host->name());
  request.set_pid(fork.record.parent_pid());
  request.set_start_id(fork.record.parent_start_id());
  grpc::ClientContext call;
  SetDeadline(call, Clock::now() + kProcessLookupTimeout);
  proto::EmptyReply reply;
  proto::Control::Stub stub(context_.channels.GetChannel(*host));
  return stub.FindProcess(&call, request, &reply).error_code() != grpc::NOT_FOUND;
}

absl::Status Retention::CompactHistory(TimePoint now) {
  if (now < next_compaction_time_) return absl::OkStatus();
  next_compaction_time_ = now + kCompactionInterval;
  if (next_compaction_revision_ > compacted_revision_) {
    FF_RETURN_IF_ERROR(context_.etcd.CompactHistory(next_compaction_revision_, GetEtcdDeadline()));
    compacted_revision_ = next_compaction_revision_;
  }
  FF_ASSIGN_OR_RETURN(const auto range,
                      context_.etcd.ReadRange(MakeKeyRead(kPoolKey), GetEtcdDeadline()));
  next_compaction_revision_ = range.header().revision();
  return ForkCatalog(context_.etcd).TrimTombstones(kMaxTombstoneCount, GetEtcdDeadline());
}

}  // namespace flockfork
