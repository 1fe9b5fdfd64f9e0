#include "job_service/history/file_repair.h"

#include <spdlog/spdlog.h>

namespace flockfork {

using Replica = proto::ReplicatedFile::Replica;

absl::Status FileRepair::RunPass(TimePoint now, const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(const auto entries,
                      ReadAllEntries(context_.etcd, kReplicatedFilePrefix, GetEtcdDeadline()));
  if (entries.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const auto records, context_.hosts.GetLiveHosts(GetEtcdDeadline()));
  Pass pass{.now = now};
  for (const proto::HostRecord& record : records) {
    const std::string& name = record.host().name();
    pass.live_hosts[name] = record;
    hosts_[name].loss_time = TimePoint::max();
    if (std::exchange(hosts_[name].has_lost_replica, false)) pass.suspect_host_names.insert(name);
  }
  absl::Status status;
  for (const etcd::KeyValue& entry : entries) {
    if (!stop_token.stop_requested()) status.Update(RepairFile(pass, entry));
  }
  // A host that is still due has no file with a later name, so its rotation starts again.
  for (auto& [name, host] : hosts_) {
    if (now >= host.next_scrub_time) host.last_scrubbed_name.clear();
  }
  return status;
}

FileRepair::ReplicaState FileRepair::CheckReplica(Pass& pass, const proto::ReplicatedFile& file,
                                                  Replica& replica) {
  const std::string& name = replica.host_name();
  HostState& host = hosts_[name];
  const auto live_host = pass.live_hosts.find(name);
  if (live_host == pass.live_hosts.end()) {
    host.loss_time = std::min(host.loss_time, pass.now + kHostDownTimeout);
    return pass.now >= host.loss_time ? ReplicaState::kLeaving : ReplicaState::kUsable;
  }
  const uint64_t incarnation = live_host->second.host().incarnation();
  const bool is_scrub_due =
      pass.now >= host.next_scrub_time && file.name() > host.last_scrubbed_name;
  if (is_scrub_due) {
    host.next_scrub_time = pass.now + kScrubInterval;
    host.last_scrubbed_name = file.name();
  }
  if (!pass.silent_host_names.contains(name) &&
      (is_scrub_due || incarnation != replica.incarnation() ||
       pass.suspect_host_names.contains(name))) {
    const absl::Status status = files_.VerifyReplica(file, name);
    if (absl::IsDataLoss(status)) {
      // Only the first loss counts, so that a file without any replica causes no further scrub.
      if (replica.incarnation() != 0) host.has_lost_replica = true;
      replica.clear_incarnation();
      return ReplicaState::kLost;
    }
    if (status.ok()) {
      replica.set_incarnation(incarnation);
    } else {
      pass.silent_host_names.insert(name);
    }
  }
  return live_host->second.is_draining() ? ReplicaState::kLeaving : ReplicaState::kUsable;
}

absl::Status FileRepair::RepairFile(Pass& pass, const etcd::KeyValue& entry) {
  FF_ASSIGN_OR_RETURN(const auto previous, DecodeRecord<proto::ReplicatedFile>(entry));
  std::map<ReplicaState, std::vector<Replica>> replicas;
  for (Replica replica : previous.replicas()) {
    const ReplicaState state = CheckReplica(pass, previous, replica);
    replicas[state].push_back(replica);
  }
  proto::ReplicatedFile file = previous;
  file.clear_replicas();
  const auto keep_replicas = [&](ReplicaState state, const auto& should_keep) {
    for (const Replica& replica : replicas[state]) {
      if (file.replicas_size() < kReplicaCount && !HasReplicaOn(file, replica.host_name()) &&
          should_keep(replica.host_name())) {
        *file.add_replicas() = replica;
      }
    }
  };
  const auto is_live = [&](const std::string& name) { return pass.live_hosts.contains(name); };
  const auto is_any_host = [](const std::string&) { return true; };
  keep_replicas(ReplicaState::kUsable, is_any_host);

  etcd::TxnRequest request;
  absl::Status status;
  if (file.replicas_size() < kReplicaCount) {
    const absl::StatusOr<std::string> content = files_.ReadFile(previous);
    status = content.ok()
                 ? files_.AddReplicas(file, *content, /*allows_draining_hosts=*/false, request)
                 : content.status();
    // A replica stays listed until another one has replaced it.
    keep_replicas(ReplicaState::kLeaving, is_live);
    if (content.ok() && file.replicas_size() < kReplicaCount) {
      files_.AddReplicas(file, *content, /*allows_draining_hosts=*/true, request).IgnoreError();
    }
    keep_replicas(ReplicaState::kLeaving, is_any_host);
    // A file that no host has any more must not keep a drain waiting.
    keep_replicas(ReplicaState::kLost, [&](const std::string& name) {
      return !absl::IsDataLoss(content.status()) || !pass.live_hosts.at(name).is_draining();
    });
  }
  if (file.SerializeAsString() == previous.SerializeAsString()) return status;
  FF_RETURN_IF_ERROR(files_.UpdateListing(entry, file, std::move(request)));
  if (status.ok() && !replicas[ReplicaState::kLost].empty()) {
    spdlog::info("the missing or corrupt replica of {} on {} is replaced", file.name(),
                 replicas[ReplicaState::kLost].front().host_name());
  }
  return status;
}

}  // namespace flockfork
