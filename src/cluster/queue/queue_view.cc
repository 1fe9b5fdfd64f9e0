#include "cluster/queue/queue_view.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/member/member_rules.h"
#include "cluster/member/memory_servers.h"
#include "cluster/placement/live_placement.h"

namespace flockfork {
namespace {

// A host's reason, such as the memory of other processes, can end without an event in etcd.
Duration GetRetryDelay(uint32_t failed_start_count) {
  return 10ms * (1 << std::min(failed_start_count, 6U));
}

void LogError(const absl::Status& status) {
  if (!status.ok()) spdlog::error("the queue ignores a key: {}", status.ToString());
}

ForkOccupancy DescribeOccupancy(const ForkState& state) {
  const proto::ForkRecord& record = state.record;
  ForkOccupancy fork{
      .owner_uid = record.owner_uid(),
      .is_committed = state.IsCommitted(),
      .placement = MakePlacementRequest(record),
      .is_elastic = record.is_elastic(),
      .is_preemptible = record.is_preemptible() && record.source_loss_reason().empty(),
      .priority = record.priority(),
      .created_unix_us = record.created_unix_us()};
  if (IsListedServer(record, record.parent_host()))
    fork.parent_host_name = record.parent_host().name();
  if (state.has_coordinator) {
    fork.host_names = {record.preferred_host_names().begin(), record.preferred_host_names().end()};
  }
  for (const proto::MemberRecord& clone : std::span(state.members).subspan(1)) {
    if (clone.has_exited() || IsServingNestedFork(clone) || IsSuspended(record, clone)) continue;
    if (clone.has_host()) {
      fork.host_names.push_back(clone.host().name());
      if (clone.is_frozen()) fork.frozen_host_names.push_back(clone.host().name());
    } else if (clone.state() == proto::MemberRecord::RUNNING && state.has_coordinator) {
      ++fork.restart_count;
    }
  }
  // A further clone of this fork would share the image of a standby, which must not exclude it.
  if (!state.IsCommitted() || fork.is_elastic || fork.restart_count > 0) return fork;
  for (const proto::HostReference& server : record.memory_servers()) {
    if (server.name() != record.parent_host().name() &&
        !absl::c_linear_search(fork.host_names, server.name())) {
      fork.standby_host_names.push_back(server.name());
    }
  }
  return fork;
}

}  // namespace

void QueueView::AddFork(const std::string& fork_id, const etcd::RangeResponse& entries) {
  Fork fork{ForkDecoder(fork_id, /*keeps_paging_samples=*/false), entries.header().revision()};
  for (const etcd::KeyValue& entry : entries.entries()) LogError(fork.decoder.ApplyPut(entry));
  forks_.insert_or_assign(fork_id, std::move(fork));
  changed_fork_ids_.insert(fork_id);
}

void QueueView::ApplyPut(const etcd::KeyValue& entry, TimePoint now) {
  if (entry.key().starts_with(kQueueEntryPrefix)) {
    LogError(PutEntry(entry, now));
  } else if (Fork* fork = FindForkOfEvent(entry)) {
    LogError(fork->decoder.ApplyPut(entry));
  }
}

void QueueView::ApplyDelete(const etcd::KeyValue& entry, TimePoint now) {
  if (const auto known = entries_.find(entry.key()); known != entries_.end()) {
    const bool was_granted = !std::exchange(known->second.granted_host_names, {}).empty();
    known->second.removal_time = was_granted ? now + kGrowthRequestTimeout : now;
  } else if (Fork* fork = FindForkOfEvent(entry)) {
    fork->decoder.ApplyDelete(entry.key());
  }
}

// Returns null if the event has no effect.
QueueView::Fork* QueueView::FindForkOfEvent(const etcd::KeyValue& entry) {
  const std::string fork_id = ExtractForkId(entry.key());
  if (entry.key() == GetRecordKey(fork_id)) {
    forks_.try_emplace(fork_id, Fork{ForkDecoder(fork_id, /*keeps_paging_samples=*/false)});
  }
  const auto fork = forks_.find(fork_id);
  if (fork == forks_.end() || entry.mod_revision() <= fork->second.read_revision) return nullptr;
  changed_fork_ids_.insert(fork_id);
  return &fork->second;
}

absl::Status QueueView::PutEntry(const etcd::KeyValue& stored, TimePoint now) {
  FF_ASSIGN_OR_RETURN(const auto value, DecodeRecord<proto::QueueEntry>(stored));
  Entry& entry = entries_[stored.key()] = {.stored = stored, .request = DecodeQueueRequest(value)};
  QueueRequest& request = entry.request;
  entry.is_for_restart = request.max_clone_count == 0;
  // The remaining hosts are excluded only until retry_time.
  std::erase_if(request.refusing_hosts, [&](const std::string& name) {
    return !request.placement.excluded_hosts.insert(name).second;
  });
  if (!request.refusing_hosts.empty()) {
    entry.retry_time = now + GetRetryDelay(request.failed_start_count);
  }
  if (value.has_grant()) {
    for (const auto& host : value.grant().hosts()) entry.granted_host_names.push_back(host.name());
    request.min_clone_count = 1;
    request.max_clone_count -=
        request.is_elastic ? value.grant().hosts_size() : request.max_clone_count;
  }
  return absl::OkStatus();
}

void QueueView::UpdateOccupancy() {
  for (const std::string& fork_id : std::exchange(changed_fork_ids_, {})) {
    const ForkState state = forks_.at(fork_id).decoder.GetState(/*revision=*/0);
    if (state.HasEnded() || state.record_revision == 0) {
      forks_.erase(fork_id);
      occupancy_.erase(fork_id);
    } else {
      occupancy_[fork_id] = DescribeOccupancy(state);
    }
  }
  for (auto& [fork_id, fork] : occupancy_) fork.granted_host_names.clear();
  for (const auto& [key, entry] : entries_) {
    const auto fork = occupancy_.find(entry.request.fork_id);
    if (fork == occupancy_.end()) continue;
    if (fork->second.restart_count > 0)
      fork->second.placement.platform = entry.request.placement.platform;
    if (entry.is_for_restart)
      fork->second.placement.excluded_hosts = entry.request.placement.excluded_hosts;
    for (const std::string& name : entry.granted_host_names) {
      if (absl::c_linear_search(fork->second.host_names, name)) continue;
      fork->second.granted_host_names.push_back(name);
    }
  }
}

QueueView::Input QueueView::PrepareInput(TimePoint now) {
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.removal_time <= now; });
  UpdateOccupancy();
  Input input;
  std::map<std::string_view, const Entry*> newest_entries;  // By fork ID.
  for (auto& [key, entry] : entries_) {
    if (entry.retry_time <= now) {
      entry.retry_time = TimePoint::max();
      for (const std::string& name : entry.request.refusing_hosts) {
        entry.request.placement.excluded_hosts.erase(name);
      }
    }
    input.expiry_time = std::min({input.expiry_time, entry.retry_time, entry.removal_time});
    if (entry.is_for_restart) continue;
    const Entry*& newest = newest_entries[entry.request.fork_id];
    if (newest == nullptr || newest->stored.mod_revision() < entry.stored.mod_revision()) {
      newest = &entry;
    }
  }
  for (const auto& [fork_id, entry] : newest_entries) {
    if (entry->request.max_clone_count == 0 || !occupancy_.contains(entry->request.fork_id))
      continue;
    const bool is_anticipated =
        !entry->granted_host_names.empty() || entry->removal_time != TimePoint::max();
    input.requests.push_back({&entry->request, is_anticipated});
    input.stored_entries.push_back(&entry->stored);
  }
  return input;
}

}  // namespace flockfork
