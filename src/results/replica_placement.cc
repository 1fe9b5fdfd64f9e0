#include "results/replica_placement.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/random.h"
#include "base/sleep.h"
#include "base/status.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

constexpr size_t kMaxTargetTries = 8;
constexpr Duration kStoreTimeout = 5s;
// A commit replaces a host that has not answered for this long while the other one has.
constexpr Duration kSilenceTimeout = 3s;
constexpr Duration kRetryDelay = 500ms;

}  // namespace

bool HasReplicaOn(const proto::ResultRecord& record, const std::string& host_name) {
  return std::ranges::count(record.replica_hosts(), host_name) > 0;
}

absl::StatusOr<bool> ReplicaPlacement::IsOtherHostDraining(const std::string& host_name) const {
  if (host_name == client_.GetHostName()) return false;  // Its drain waits for the clone.
  return HostCatalog(store_.GetEtcdClient()).IsDraining(host_name, Clock::now() + kStoreTimeout);
}

absl::Status ReplicaPlacement::AvoidDrainingHosts(proto::ResultReference& result) {
  bool has_moved = true;  // During a copy, a drain of any of the hosts can start and return.
  for (size_t pass = 0; pass < kMaxTargetTries && std::exchange(has_moved, false); ++pass) {
    for (std::string& host_name : *result.mutable_record()->mutable_replica_hosts()) {
      FF_ASSIGN_OR_RETURN(const bool is_draining, IsOtherHostDraining(host_name));
      if (!is_draining) continue;
      const absl::StatusOr<MoveTarget> target = CopyToTarget(result, host_name, MoveReason::kDrain);
      if (!target.ok()) continue;
      host_name = target->host_name;
      has_moved = true;
    }
  }
  return absl::OkStatus();
}

// A drain that has started before the ledger listed its host may have returned. A later one waits.
bool ReplicaPlacement::LeaveDrainingHost(const proto::ResultReference& result) {
  return std::ranges::any_of(result.record().replica_hosts(), [&](const std::string& host_name) {
    if (!IsOtherHostDraining(host_name).value_or(false)) return false;
    const absl::Status status = MoveReplica(result, host_name, MoveReason::kDrain);
    return status.ok() || absl::IsAborted(status);
  });
}

absl::Status ReplicaPlacement::ConfirmResult(proto::ResultReference result) {
  const proto::CloneKey& key = result.key();
  TimePoint move_time = TimePoint::max();
  while (true) {
    std::string failed_host_name;
    absl::Status failure;
    int loss_count = 0;
    bool has_intact_replica = false;
    for (const std::string& host_name : result.record().replica_hosts()) {
      const absl::Status status = client_.VerifyReplica(
          host_name, result, proto::VerifyReplicaRequest::CONFIRM, stop_token_);
      has_intact_replica = has_intact_replica || status.ok();
      if (absl::IsDataLoss(status)) ++loss_count;
      if (status.ok() || absl::IsDataLoss(failure)) continue;
      failed_host_name = host_name;
      failure = AddContext(status, host_name);
    }
    bool is_moved = false;
    if (failure.ok()) {
      is_moved = LeaveDrainingHost(result);
      if (!is_moved) return absl::OkStatus();
    } else {
      move_time = has_intact_replica ? std::min(move_time, Clock::now() + kSilenceTimeout)
                                     : TimePoint::max();
      is_moved = (loss_count > 0 || Clock::now() >= move_time) &&
                 MoveReplica(result, failed_host_name, MoveReason::kLoss).ok();
    }
    if (!is_moved && !SleepUnlessStopped(kRetryDelay, stop_token_)) {
      return absl::CancelledError("the commit was canceled");
    }
    const auto state =
        store_.ReadMember(key.fork_id(), key.clone_id(), Clock::now() + kStoreTimeout);
    if (absl::IsUnavailable(state.status())) continue;
    FF_RETURN_IF_ERROR(state.status());
    const proto::ResultRecord& current = state->members[key.clone_id()].result();
    if (current.digest() != result.record().digest()) {
      return absl::DataLossError("etcd has lost the record of the result");
    }
    if (loss_count == current.replica_hosts_size() && !is_moved &&
        std::ranges::equal(current.replica_hosts(), result.record().replica_hosts())) {
      return AddContext(failure, "both replicas of the result were lost");
    }
    *result.mutable_record() = current;
  }
}

absl::StatusOr<std::vector<proto::HostRecord>> ReplicaPlacement::ListTargets(
    const proto::ResultRecord& record, const std::string& host_name, MoveReason reason) const {
  FF_ASSIGN_OR_RETURN(auto hosts, client_.GetHosts().GetLiveHosts(Clock::now() + kStoreTimeout));
  const auto is_listed = [&](const proto::HostRecord& host) {
    return HasReplicaOn(record, host.host().name());
  };
  if (std::ranges::none_of(hosts, is_listed))
    return absl::UnavailableError("both replica hosts are down");
  const auto is_last_resort = [&](const proto::HostRecord& host) {
    return host.is_draining() || is_listed(host);
  };
  std::erase_if(hosts, [&](const proto::HostRecord& host) {
    return reason == MoveReason::kDrain ? is_last_resort(host)
                                        : is_listed(host) && host.host().name() != host_name;
  });
  std::ranges::shuffle(hosts, std::minstd_rand(GenerateRandom<uint32_t>()));
  std::ranges::stable_sort(hosts, {}, is_last_resort);
  hosts.resize(std::min(hosts.size(), kMaxTargetTries));
  if (hosts.empty()) return absl::UnavailableError("no other host is ready");
  return hosts;
}

absl::StatusOr<MoveTarget> ReplicaPlacement::CopyToTarget(const proto::ResultReference& result,
                                                          const std::string& host_name,
                                                          MoveReason reason) {
  FF_ASSIGN_OR_RETURN(const auto targets, ListTargets(result.record(), host_name, reason));
  absl::Status status;
  for (const proto::HostRecord& target : targets) {
    status = client_.CopyReplica(target.host(), result, stop_token_);
    if (status.ok()) return MoveTarget{target.host().name(), target.is_draining()};
    if (absl::IsDataLoss(status) || stop_token_.stop_requested()) break;
  }
  return status;
}

absl::Status ReplicaPlacement::MoveReplica(const proto::ResultReference& result,
                                           const std::string& host_name, MoveReason reason) {
  const absl::StatusOr<MoveTarget> target = CopyToTarget(result, host_name, reason);
  if (target.ok()) return ReplaceHost(result, host_name, *target);
  const absl::Status& status = target.status();
  // The entry of a result that no host has any more must not keep a drain waiting.
  if (reason == MoveReason::kDrain && absl::IsDataLoss(status) &&
      absl::IsDataLoss(client_.VerifyReplica(
          host_name, result, proto::VerifyReplicaRequest::CONFIRM_AND_READ, stop_token_))) {
    FF_ASSIGN_OR_RETURN(const auto targets, ListTargets(result.record(), host_name, reason));
    ReplaceHost(result, host_name, {.host_name = targets.front().host().name(), .has_copy = false})
        .IgnoreError();
  }
  return AddContext(status,
                    absl::StrFormat("fork_id=%s clone_id=%d cannot move the replica on %s",
                                    result.key().fork_id(), result.key().clone_id(), host_name));
}

absl::StatusOr<std::optional<etcd::Comparison>> ReplicaPlacement::CheckTarget(
    const proto::ResultReference& result, const MoveTarget& target) const {
  if (!target.has_copy) return std::nullopt;
  // A confirmation would wait for an fsync, which a busy disk can delay beyond the call's timeout.
  const absl::Status status = client_.VerifyReplica(
      target.host_name, result, proto::VerifyReplicaRequest::CHECK_HEADER, stop_token_);
  if (!absl::IsUnimplemented(status)) {  // A daemon before 0.5 lacks the call.
    FF_RETURN_IF_ERROR(AddContext(status, "cannot verify the new copy on " + target.host_name));
  }
  if (target.allows_drain) return std::nullopt;
  FF_ASSIGN_OR_RETURN(etcd::Comparison condition,
                      HostCatalog(store_.GetEtcdClient())
                          .RequireNoDrain(target.host_name, Clock::now() + kStoreTimeout));
  return std::optional(std::move(condition));
}

absl::Status ReplicaPlacement::ReplaceHost(const proto::ResultReference& result,
                                           const std::string& old_name, const MoveTarget& target) {
  const proto::CloneKey& key = result.key();
  const std::string& new_name = target.host_name;
  auto new_names = result.record().replica_hosts();
  std::ranges::replace(new_names, old_name, new_name);
  while (true) {
    FF_ASSIGN_OR_RETURN(ForkState state, store_.ReadMember(key.fork_id(), key.clone_id(),
                                                           Clock::now() + kStoreTimeout));
    proto::MemberRecord& clone = state.members[key.clone_id()];
    if (std::ranges::equal(clone.result().replica_hosts(), new_names)) break;
    if (!std::ranges::equal(clone.result().replica_hosts(), result.record().replica_hosts())) {
      return absl::AbortedError("another host has moved a replica of the result");
    }
    *clone.mutable_result()->mutable_replica_hosts() = new_names;
    FF_ASSIGN_OR_RETURN(const auto condition, CheckTarget(result, target));
    const auto revision = store_.WriteMember(
        key.fork_id(), key.clone_id(), clone, state.member_revisions[key.clone_id()],
        state.record_revision, Clock::now() + kStoreTimeout, condition);
    if (absl::IsAborted(revision.status())) continue;
    FF_RETURN_IF_ERROR(revision.status());
    break;
  }
  spdlog::info("fork_id={} clone_id={} replica moved from {} to {}", key.fork_id(), key.clone_id(),
               old_name, new_name);
  // A host that has lost the file since that check learns of that here, and restores it.
  const absl::Status status =
      client_.VerifyReplica(new_name, result, proto::VerifyReplicaRequest::CONFIRM, stop_token_);
  // A daemon before 0.5 confirms it in its next audit.
  return absl::IsUnimplemented(status) ? absl::OkStatus() : status;
}

}  // namespace flockfork
