#include "maintenance/replica_repair.h"

#include <algorithm>

#include "base/parallel.h"
#include "results/replica_file.h"
#include "store/fork_store.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

// Each copy runs between two other hosts, so the copies do not share this host's link.
constexpr size_t kConcurrentCopyCount = 8;
// For each MoveReason, so that drains leave room for repairs.
constexpr int kConcurrentHostCount = 8;
constexpr int kMaxMoveTries = 3;
// A commit that was under way when a host failed can still add a replica on it.
constexpr Duration kEmptyHostRecheckInterval = 30s;

absl::Status EvacuateReplica(const HostContext& context, const std::string& host_name,
                             const ReplicaEntry& entry, ReplicaPlacement::MoveReason reason,
                             const std::stop_token& stop_token) {
  ReplicaPlacement placement(context.etcd, context.MakeReplicaClient(), stop_token);
  absl::Status status;
  for (int try_count = 0; status.ok() || absl::IsAborted(status); ++try_count) {
    FF_ASSIGN_OR_RETURN(const auto result, ResolveReplicaEntry(context, host_name, entry));
    if (!result) return absl::OkStatus();
    if (try_count == kMaxMoveTries) break;
    status = placement.MoveReplica(*result, host_name, reason);
  }
  return status;
}

}  // namespace

absl::StatusOr<std::optional<proto::ResultReference>> ResolveReplicaEntry(
    const HostContext& context, const std::string& host_name, const ReplicaEntry& entry) {
  const auto fork =
      ForkStore(context.etcd).ReadMember(entry.fork_id, entry.clone_id, GetEtcdDeadline());
  if (!absl::IsNotFound(fork.status())) {
    FF_RETURN_IF_ERROR(fork.status());
    const proto::ResultRecord& record = fork->members[entry.clone_id].result();
    if (HasReplicaOn(record, host_name)) {
      return MakeResultReference(entry.fork_id, entry.clone_id, record);
    }
  }
  FF_RETURN_IF_ERROR(
      ForkCatalog(context.etcd).DeleteReplicaEntry(host_name, entry, GetEtcdDeadline()));
  return std::nullopt;
}

absl::Status ReplicaRepair::RunPass(TimePoint now, const std::stop_token& stop_token,
                                    Duration wait_timeout) {
  absl::Status status = StartEvacuations(now, stop_token);
  const TimePoint deadline = Clock::now() + wait_timeout;
  for (auto& [host_name, evacuation] : evacuations_) {
    if (evacuation.outcome.valid() &&
        evacuation.outcome.wait_until(deadline) == std::future_status::ready) {
      const absl::Status outcome = evacuation.outcome.get();
      evacuation.has_failed = !outcome.ok();
      status.Update(outcome);
    }
  }
  return status;
}

bool ReplicaRepair::HasHealthyEvacuation() const {
  return std::ranges::any_of(evacuations_, [](const auto& entry) {
    return entry.second.outcome.valid() && !entry.second.has_failed;
  });
}

absl::Status ReplicaRepair::StartEvacuations(TimePoint now, const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(auto known_hosts, HostCatalog(context_.etcd).ListHosts(GetEtcdDeadline()));
  std::vector<std::string> known_names;
  std::map<std::string, KnownHost> hosts;
  for (const KnownHost& host : known_hosts) {
    known_names.push_back(host.record.host().name());
    if (!host.is_up || host.record.is_draining()) hosts[known_names.back()] = host;
  }
  FF_ASSIGN_OR_RETURN(
      const auto unknown_names,
      ForkCatalog(context_.etcd).ListOtherReplicaHosts(known_names, GetEtcdDeadline()));
  for (const std::string& host_name : unknown_names) hosts[host_name] = {};
  std::erase_if(evacuations_, [&](const auto& entry) {
    return !hosts.contains(entry.first) && !entry.second.outcome.valid();
  });

  std::multimap<TimePoint, std::string> due_names;
  for (const auto& [host_name, host] : hosts) {
    const Evacuation& evacuation =
        evacuations_.try_emplace(host_name, Evacuation{.due_time = now + kDownTimeout})
            .first->second;
    if (!evacuation.outcome.valid() && (now >= evacuation.due_time || host.record.is_draining())) {
      due_names.emplace(evacuation.due_time, host_name);
    }
  }
  std::map<MoveReason, int> running_counts;
  for (const auto& [host_name, evacuation] : evacuations_) {
    if (evacuation.outcome.valid()) ++running_counts[evacuation.reason];
  }
  for (const auto& [due_time, host_name] : due_names) {
    Evacuation& evacuation = evacuations_[host_name];
    evacuation.reason = hosts[host_name].is_up ? MoveReason::kDrain : MoveReason::kLoss;
    if (running_counts[evacuation.reason] == kConcurrentHostCount) continue;
    FF_ASSIGN_OR_RETURN(auto entries,
                        ForkCatalog(context_.etcd).ListReplicas(host_name, GetEtcdDeadline()));
    evacuation.due_time = entries.empty() ? now + kEmptyHostRecheckInterval : now;
    if (entries.empty()) continue;
    ++running_counts[evacuation.reason];
    evacuation.outcome = std::async(std::launch::async, &ReplicaRepair::EvacuateHost, this,
                                    host_name, std::move(entries), evacuation.reason, stop_token);
  }
  return absl::OkStatus();
}

absl::Status ReplicaRepair::EvacuateHost(const std::string& host_name,
                                         const std::vector<ReplicaEntry>& entries,
                                         MoveReason reason,
                                         const std::stop_token& stop_token) const {
  std::vector<absl::Status> statuses(entries.size());
  RunInParallel(entries.size(), kConcurrentCopyCount, [&](size_t index) {
    if (stop_token.stop_requested()) return;
    statuses[index] = EvacuateReplica(context_, host_name, entries[index], reason, stop_token);
  });
  for (const absl::Status& status : statuses) FF_RETURN_IF_ERROR(status);
  // A concurrent move of a result's other replica has written this host's entry again.
  FF_ASSIGN_OR_RETURN(const auto remaining_entries,
                      ForkCatalog(context_.etcd).ListReplicas(host_name, GetEtcdDeadline()));
  for (const ReplicaEntry& entry : remaining_entries) {
    if (stop_token.stop_requested()) break;
    FF_RETURN_IF_ERROR(ResolveReplicaEntry(context_, host_name, entry).status());
  }
  return absl::OkStatus();
}

}  // namespace flockfork
