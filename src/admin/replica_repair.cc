#include "admin/replica_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/parallel.h"
#include "base/random.h"
#include "results/replica_file.h"
#include "store/fork_store.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

// Each copy runs between two other hosts, so the copies do not share this host's link.
constexpr size_t kConcurrentCopyCount = 8;
constexpr size_t kMaxTargetTries = 4;
// A commit that was under way when a host failed can still add a replica on it.
constexpr Duration kEmptyHostRecheckInterval = 30s;

bool HasReplicaOn(const proto::ResultRecord& record, const std::string& host_name) {
  return std::ranges::count(record.replica_hosts(), host_name) > 0;
}

absl::Status ReplaceReplicaHost(const HostContext& context, const proto::CloneKey& key,
                                const std::string& old_name, const std::string& new_name) {
  const auto replace_host = [&](const proto::ForkRecord&, proto::MemberRecord& clone) {
    if (!HasReplicaOn(clone.result(), old_name) || HasReplicaOn(clone.result(), new_name)) {
      return false;
    }
    std::ranges::replace(*clone.mutable_result()->mutable_replica_hosts(), old_name, new_name);
    return true;
  };
  FF_ASSIGN_OR_RETURN(const ForkState state, ForkStore(context.etcd)
                                                 .UpdateMember(key.fork_id(), key.clone_id(),
                                                               replace_host, GetEtcdDeadline()));
  context.MakeReplicaClient().ConfirmReplicas(
      MakeResultReference(key.fork_id(), key.clone_id(), state.members[key.clone_id()].result()),
      /*known_hosts=*/{});
  spdlog::info("fork_id={} clone_id={} replica moved from {} to {}", key.fork_id(), key.clone_id(),
               old_name, new_name);
  return absl::OkStatus();
}

absl::Status EvacuateReplica(const HostContext& context, const std::string& host_name,
                             const ReplicaEntry& entry, const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(const auto result, ResolveReplicaEntry(context, host_name, entry));
  if (!result) return absl::OkStatus();
  FF_RETURN_IF_ERROR(MoveReplica(context, host_name, *result, stop_token));
  return ResolveReplicaEntry(context, host_name, entry).status();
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

absl::Status MoveReplica(const HostContext& context, const std::string& host_name,
                         const proto::ResultReference& result, const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(auto hosts, context.hosts.GetLiveHosts(GetEtcdDeadline()));
  const size_t source_count = std::erase_if(hosts, [&](const proto::HostRecord& record) {
    return HasReplicaOn(result.record(), record.host().name());
  });
  std::erase_if(hosts, std::mem_fn(&proto::HostRecord::is_draining));
  std::ranges::shuffle(hosts, std::minstd_rand(GenerateRandom<uint32_t>()));
  hosts.resize(source_count == 0 ? 0 : std::min(hosts.size(), kMaxTargetTries));

  absl::Status status = absl::UnavailableError(source_count == 0 ? "both replica hosts are down"
                                                                 : "no other host is ready");
  for (const proto::HostRecord& target : hosts) {
    status = context.MakeReplicaClient().CopyReplica(target.host(), result, stop_token);
    if (status.ok()) {
      return ReplaceReplicaHost(context, result.key(), host_name, target.host().name());
    }
    if (absl::IsDataLoss(status)) break;
  }
  return AddContext(status,
                    absl::StrFormat("fork_id=%s clone_id=%d cannot move the replica on %s",
                                    result.key().fork_id(), result.key().clone_id(), host_name));
}

absl::Status ReplicaRepair::RunPass(TimePoint now, const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(const auto hosts, HostCatalog(context_.etcd).ListHosts(GetEtcdDeadline()));
  const auto previous_times = std::exchange(evacuation_times_, {});
  absl::Status status;
  for (const KnownHost& host : hosts) {
    const std::string& host_name = host.record.host().name();
    if (host.is_up && !host.record.is_draining()) continue;
    const auto previous = previous_times.find(host_name);
    TimePoint& evacuation_time = evacuation_times_[host_name];
    evacuation_time = previous == previous_times.end() ? now + kDownTimeout : previous->second;
    if (now < evacuation_time && !host.record.is_draining()) continue;
    const absl::StatusOr<size_t> entry_count = EvacuateHost(host_name, stop_token);
    if (entry_count.value_or(1) == 0) evacuation_time = now + kEmptyHostRecheckInterval;
    status.Update(entry_count.status());
  }
  return status;
}

absl::StatusOr<size_t> ReplicaRepair::EvacuateHost(const std::string& host_name,
                                                   const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(const auto entries,
                      ForkCatalog(context_.etcd).ListReplicas(host_name, GetEtcdDeadline()));
  std::vector<absl::Status> statuses(entries.size());
  RunInParallel(entries.size(), kConcurrentCopyCount, [&](size_t index) {
    if (stop_token.stop_requested()) return;
    statuses[index] = EvacuateReplica(context_, host_name, entries[index], stop_token);
  });
  for (const absl::Status& status : statuses) FF_RETURN_IF_ERROR(status);
  return entries.size();
}

}  // namespace flockfork
