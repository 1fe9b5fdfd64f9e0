#include "cluster/queue/preemption_planner.h"

#include <algorithm>
#include <tuple>

#include "cluster/placement/delay_scheduling.h"

namespace flockfork {
namespace {

// One refusal can be a race with a thaw. After two, the host lacks the memory for both forks.
constexpr uint32_t kMaxFailedStartsForFreezing = 2;

bool IsFrozen(const ForkOccupancy& fork, const std::string& host_name) {
  return std::ranges::count(fork.frozen_host_names, host_name) > 0;
}

// Returns what the clone adds to its user's share.
double CountUsedCores(const ForkOccupancy& fork, const std::string& host_name) {
  return IsFrozen(fork, host_name) ? 0 : CountCores(fork.placement.demand);
}

}  // namespace

PreemptionPlanner::PreemptionPlanner(const PoolOccupancy& forks, VictimStates victim_states,
                                     FreeCapacity& capacity, UserCoreCounts& core_counts)
    : victim_states_(std::move(victim_states)), capacity_(capacity), core_counts_(core_counts) {
  for (const auto& entry : forks) {
    const ForkOccupancy& fork = entry.second;
    if (!fork.is_preemptible || !fork.is_committed || fork.host_names.empty()) continue;
    preemptible_forks_.push_back(&entry);
    for (const std::string& name : fork.host_names) victims_by_host_[name].push_back(&entry);
  }
}

auto PreemptionPlanner::RankVictim(Victim victim, const std::string& host_name,
                                   const ForkOccupancy& fork) const {
  const uint32_t uid = victim->second.owner_uid;
  VictimState state =
      IsFrozen(victim->second, host_name) ? VictimState::kFrozen : VictimState::kRunning;
  const auto entry = victim_states_.find({victim->first, host_name});
  if (entry != victim_states_.end()) state = entry->second;
  return std::tuple(state, uid == fork.owner_uid, -core_counts_[uid], victim->second.priority,
                    -victim->second.created_unix_us);
}

bool PreemptionPlanner::IsPreemptibleBy(const ForkOccupancy& victim, bool is_frozen,
                                        const ForkOccupancy& fork) const {
  if (victim.owner_uid == fork.owner_uid) return victim.priority < fork.priority;
  const CloneDemand& demand = fork.placement.demand;
  const double remaining_count =
      core_counts_[victim.owner_uid] - (is_frozen ? 0 : CountCores(victim.placement.demand));
  const double own_count = core_counts_[fork.owner_uid];
  return remaining_count >= own_count + CountCores(demand) &&
         (demand.image_bytes < kMinLargeImageBytes ||
          remaining_count > own_count * kColdHostPenalty);
}

bool PreemptionPlanner::MayPreempt(const ForkOccupancy& fork) const {
  return std::ranges::any_of(preemptible_forks_, [&](Victim victim) {
    return IsPreemptibleBy(victim->second, !victim->second.frozen_host_names.empty(), fork);
  });
}

std::vector<PreemptionPlanner::Victim> PreemptionPlanner::SelectVictims(
    const std::string& host_name, const ForkOccupancy& fork, const CloneDemand& demand) {
  std::vector<Victim>& clones = victims_by_host_[host_name];
  std::ranges::sort(clones, {}, [&](Victim clone) { return RankVictim(clone, host_name, fork); });
  std::vector<Victim> victims;
  std::vector<CloneDemand> demands;
  for (const Victim clone : clones) {
    if (capacity_.HasRoomWithout(host_name, demands, /*is_memory_kept=*/false, demand)) break;
    if (!IsPreemptibleBy(clone->second, IsFrozen(clone->second, host_name), fork)) continue;
    victims.push_back(clone);
    demands.push_back(clone->second.placement.demand);
    core_counts_[clone->second.owner_uid] -= CountUsedCores(clone->second, host_name);
  }
  for (const Victim victim : victims) {
    core_counts_[victim->second.owner_uid] += CountUsedCores(victim->second, host_name);
  }
  if (!capacity_.HasRoomWithout(host_name, demands, /*is_memory_kept=*/false, demand))
    victims.clear();
  return victims;
}

bool PreemptionPlanner::MayFreeze(const std::string& host_name, const std::vector<Victim>& victims,
                                  const QueueRequest& request) const {
  std::vector<CloneDemand> demands;
  for (const Victim victim : victims) {
    // A host thaws its clones in any order, so they must all have the same rank in the queue.
    const auto is_frozen_with_other_rank = [&](Victim other) {
      return IsFrozen(other->second, host_name) &&
             (other->second.owner_uid != victim->second.owner_uid ||
              other->second.priority != victim->second.priority);
    };
    if (std::ranges::any_of(victims_by_host_.at(host_name), is_frozen_with_other_rank))
      return false;
    demands.push_back(victim->second.placement.demand);
  }
  return request.failed_start_count < kMaxFailedStartsForFreezing &&
         capacity_.HasRoomWithout(host_name, demands, /*is_memory_kept=*/true,
                                  request.placement.demand);
}

bool PreemptionPlanner::ApplyPlan(const std::string& host_name, const std::vector<Victim>& victims,
                                  const QueueRequest& request) {
  const bool may_freeze = MayFreeze(host_name, victims, request);
  bool has_room = may_freeze;
  for (const Victim victim : victims) {
    preemptions_[{victim->first, host_name}] = may_freeze;
    capacity_.RemoveVictim(host_name, victim->second.placement.demand, may_freeze);
    std::erase(victims_by_host_[host_name], victim);
    has_room &= IsFrozen(victim->second, host_name);
  }
  capacity_.AddClone(host_name, request.placement.demand);
  return has_room;
}

std::optional<std::vector<proto::HostReference>> PreemptionPlanner::PlanClones(
    const ForkOccupancy& fork, const QueueRequest& request, size_t host_count,
    std::vector<Candidate>& candidates) {
  const CloneDemand& demand = request.placement.demand;
  const UserCoreCounts initial_counts = core_counts_;
  std::map<std::string, std::vector<Victim>> plan;  // By host name.
  while (plan.size() < host_count) {
    std::string best_name;
    std::vector<Victim> best_victims;
    for (const Candidate& candidate : candidates) {
      const std::string& name = candidate.host.name();
      if (plan.contains(name)) continue;
      std::vector<Victim> victims = SelectVictims(name, fork, demand);
      if (victims.empty()) continue;
      if (best_victims.empty() || RankVictim(victims.back(), name, fork) <
                                      RankVictim(best_victims.back(), best_name, fork)) {
        best_name = name;
        best_victims = std::move(victims);
      }
    }
    if (best_victims.empty()) {
      core_counts_ = initial_counts;
      return std::nullopt;
    }
    for (const Victim victim : best_victims) {
      core_counts_[victim->second.owner_uid] -= CountUsedCores(victim->second, best_name);
    }
    core_counts_[fork.owner_uid] += CountCores(demand);
    plan[best_name] = std::move(best_victims);
  }
  std::vector<proto::HostReference> free_hosts;
  for (const Candidate& candidate : candidates) {
    const auto entry = plan.find(candidate.host.name());
    if (entry != plan.end() && ApplyPlan(entry->first, entry->second, request)) {
      free_hosts.push_back(candidate.host);
    }
  }
  std::erase_if(candidates,
                [&](const Candidate& candidate) { return plan.contains(candidate.host.name()); });
  return free_hosts;
}

}  // namespace flockfork
