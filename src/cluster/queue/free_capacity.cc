#include "cluster/queue/free_capacity.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <set>

#include "cluster/placement/delay_scheduling.h"

namespace flockfork {
namespace {

void KeepLeastLoadedHosts(std::vector<Candidate>& candidates, size_t max_count) {
  std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.is_full, candidate.clone_count,
                      UINT64_MAX - candidate.free_core_count);
  });
  candidates.resize(std::min(candidates.size(), max_count));
}

void RemoveClone(HostUsage& usage, const CloneDemand& demand, bool is_memory_kept) {
  const Resources resources = ComputeForkResources(demand, 1);
  if (!is_memory_kept) return usage.RemoveResources(resources, {.parent_key = demand.parent_key});
  usage.RemoveResources({.clone_count = resources.clone_count,
                         .core_count = resources.core_count,
                         .stated_core_count = resources.stated_core_count},
                        {});
}

}  // namespace

FreeCapacity::FreeCapacity(std::span<const proto::HostRecord> hosts, const PoolOccupancy& forks,
                           HostPredicate is_hold_suspended)
    : hosts_(hosts), is_hold_suspended_(std::move(is_hold_suspended)) {
  for (const auto& [fork_id, fork] : forks) {
    if (fork.is_committed || !fork.granted_host_names.empty()) AddParent(fork);
    for (const std::string& name : fork.host_names) usage_[name].AddClone(fork.placement.demand);
    for (const std::string& name : fork.granted_host_names)
      usage_[name].AddClone(fork.placement.demand);
    for (const std::string& name : fork.standby_host_names) {
      usage_[name].AddResources(ComputeForkResources(fork.placement.demand, /*clone_count=*/0),
                                {.parent_key = fork.placement.demand.parent_key});
    }
  }
  for (const proto::HostRecord& record : hosts) {
    const std::string& name = record.host().name();
    const Resources capacity = capacities_[name] = GetHostCapacity(record);
    if (!record.is_draining() && CanHoldClone(capacity, GetHostUsage(usage_, name), {})) {
      open_hosts_.emplace_hint(open_hosts_.end(), name, capacity);
    }
  }
}

bool FreeCapacity::HasRoom(const std::string& host_name, const CloneDemand& demand) const {
  const auto host = open_hosts_.find(host_name);
  return host != open_hosts_.end() &&
         CanHoldClone(host->second, GetHostUsage(usage_, host_name), demand);
}

bool FreeCapacity::HasRoomWithout(const std::string& host_name,
                                  std::span<const CloneDemand> victims, bool is_memory_kept,
                                  const CloneDemand& demand) const {
  HostUsage usage = GetHostUsage(usage_, host_name);
  for (const CloneDemand& victim : victims) RemoveClone(usage, victim, is_memory_kept);
  return CanHoldClone(capacities_.at(host_name), usage, demand);
}

void FreeCapacity::RemoveVictim(const std::string& host_name, const CloneDemand& demand,
                                bool is_memory_kept) {
  RemoveClone(usage_[host_name], demand, is_memory_kept);
  open_hosts_.erase(host_name);
}

std::vector<Candidate> FreeCapacity::RankUsableHosts(const QueueRequest& request,
                                                     const ForkOccupancy& fork,
                                                     uint32_t elapsed_delay_count) const {
  std::vector<Candidate> candidates = RankHosts(hosts_, usage_, request.placement).candidates;
  RemoveColdCandidates(
      candidates, fork.host_names.size() + fork.granted_host_names.size() + request.max_clone_count,
      elapsed_delay_count);
  return candidates;
}

std::vector<Candidate> FreeCapacity::RankFullHosts(const QueueRequest& request,
                                                   const ForkOccupancy& fork,
                                                   uint32_t elapsed_delay_count) const {
  std::vector<Candidate> candidates = RankUsableHosts(request, fork, elapsed_delay_count);
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return !candidate.is_full || absl::c_linear_search(fork.host_names, candidate.host.name()) ||
           absl::c_linear_search(fork.granted_host_names, candidate.host.name());
  });
  return candidates;
}

bool FreeCapacity::IsFreeForFork(const std::string& host_name, const PlacementRequest& placement,
                                 const ForkOccupancy& fork) const {
  return !placement.excluded_hosts.contains(host_name) &&
         IsHostAllowed(placement.allowed_hosts, host_name) &&
         HasRoom(host_name, placement.demand) &&
         !absl::c_linear_search(fork.host_names, host_name) &&
         !absl::c_linear_search(fork.granted_host_names, host_name);
}

std::vector<std::string> FreeCapacity::ListFreeHosts(const PlacementRequest& placement,
                                                     const ForkOccupancy& fork,
                                                     size_t max_count) const {
  std::vector<std::string> names;
  for (const auto& [name, capacity] : open_hosts_) {
    if (names.size() == max_count) break;
    if (IsFreeForFork(name, placement, fork)) names.push_back(name);
  }
  return names;
}

std::vector<Candidate> FreeCapacity::RankFreeHosts(const QueueRequest& request,
                                                   const ForkOccupancy& fork,
                                                   uint32_t elapsed_delay_count,
                                                   size_t min_count) const {
  // Most requests of a long queue end here, without a ranking of all hosts.
  if (ListFreeHosts(request.placement, fork, min_count).size() < min_count) return {};
  std::vector<Candidate> candidates = RankUsableHosts(request, fork, elapsed_delay_count);
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return !IsFreeForFork(candidate.host.name(), request.placement, fork);
  });
  return candidates;
}

bool FreeCapacity::WouldParentDisplaceHold(const ForkOccupancy& fork) const {
  const auto host = protected_capacities_.find(fork.parent_host_name);
  if (host == protected_capacities_.end()) return false;
  const Resources total = GetHostUsage(usage_, host->first).GetTotal();
  const Resources snapshot = ComputeSnapshotResources(fork.placement.demand);
  return total.fork_count + snapshot.fork_count > host->second.fork_count ||
         total.memory_bytes + snapshot.memory_bytes > host->second.memory_bytes;
}

void FreeCapacity::AddParent(const ForkOccupancy& fork) {
  const std::string& name = fork.parent_host_name;
  if (name.empty()) return;
  usage_[name].AddResources(ComputeSnapshotResources(fork.placement.demand), {});
  if (!HasRoom(name, {})) open_hosts_.erase(name);
}

void FreeCapacity::AddClone(const std::string& host_name, const CloneDemand& demand) {
  usage_[host_name].AddClone(demand);
  if (!HasRoom(host_name, {})) open_hosts_.erase(host_name);
}

void FreeCapacity::HoldHost(const std::string& fork_id, const Candidate& candidate,
                            const CloneDemand& demand) {
  const std::string& name = candidate.host.name();
  HostHold& hold = holds_[fork_id];
  hold.host_names.push_back(name);
  if (candidate.is_full)
    hold.blocking_clone_count += GetHostUsage(usage_, name).GetTotal().clone_count;
  if (!is_hold_suspended_(name)) AddClone(name, demand);
}

void FreeCapacity::HoldHostsForRestarts(const std::string& fork_id, const ForkOccupancy& fork) {
  if (fork.restart_count == 0) return;
  // The platform comes with the entry that the coordinator writes after its first round.
  if (fork.placement.platform.ByteSizeLong() == 0) {
    for (const std::string& name : ListFreeHosts(fork.placement, fork, fork.restart_count)) {
      AddClone(name, fork.placement.demand);
    }
    return;
  }
  PlacementRequest placement = fork.placement;
  placement.excluded_hosts.insert(fork.host_names.begin(), fork.host_names.end());
  placement.excluded_hosts.insert(fork.granted_host_names.begin(), fork.granted_host_names.end());
  std::vector<Candidate> candidates = RankHosts(hosts_, usage_, placement).candidates;
  // That round has failed, so a host that appears to have room may have refused.
  for (const Candidate& candidate : candidates) {
    // Any other restart ends at its timeout, and so cannot cause a deadlock.
    if (fork.is_elastic) {
      HoldHost(fork_id, candidate, placement.demand);
    } else {
      AddClone(candidate.host.name(), placement.demand);
    }
  }
  ProtectFromParents(candidates, /*is_suspendable=*/fork.is_elastic);
}

bool FreeCapacity::HoldHostsForRequest(const QueueRequest& request, uint32_t elapsed_delay_count,
                                       bool is_overdue) {
  const CloneDemand& demand = request.placement.demand;
  PlacementRequest placement = request.placement;
  if (request.failed_start_count <= kMaxFailedStartsForHold) {
    for (const std::string& name : request.refusing_hosts) placement.excluded_hosts.erase(name);
  }
  std::vector<Candidate> candidates = RankHosts(hosts_, usage_, placement).candidates;
  if (candidates.size() < request.min_clone_count) return false;
  RemoveColdCandidates(candidates, request.max_clone_count, elapsed_delay_count);
  if (!is_overdue) KeepLeastLoadedHosts(candidates, request.min_clone_count);
  for (const Candidate& candidate : candidates) HoldHost(request.fork_id, candidate, demand);
  if (is_overdue) ProtectFromParents(candidates, /*is_suspendable=*/true);
  return true;
}

void FreeCapacity::ProtectFromParents(std::span<const Candidate> candidates, bool is_suspendable) {
  std::set<std::string_view> names;
  for (const Candidate& candidate : candidates) names.insert(candidate.host.name());
  for (const proto::HostRecord& record : hosts_) {
    const std::string& name = record.host().name();
    if (names.contains(name) && !(is_suspendable && is_hold_suspended_(name)))
      protected_capacities_[name] = GetHostCapacity(record);
  }
}

}  // namespace flockfork
