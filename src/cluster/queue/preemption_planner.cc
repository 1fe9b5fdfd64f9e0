#include "cluster/queue/preemption_planner.h"

#include <algorithm>
#include <tuple>

#include "cluster/placement/delay_scheduling.h"

namespace flockfork {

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
  const auto state = victim_states_.find({victim->first, host_name});
  return std::tuple(state == victim_states_.end() ? VictimState::kRunning : state->second,
                    uid == fork.owner_uid, -core_counts_[uid], victim->second.priority,
                    -victim->second.created_unix_us);
}

bool PreemptionPlanner::IsPreemptibleBy(const ForkOccupancy& victim,
                                        const ForkOccupancy& fork) const {
  if (victim.owner_uid == fork.owner_uid) return victim.priority < fork.priority;
  const CloneDemand& demand = fork.placement.demand;
  const double remaining_count =
      core_counts_[victim.owner_uid] - CountCores(victim.placement.demand);
  const double own_count = core_counts_[fork.owner_uid];
  return remaining_count >= own_count + CountCores(demand) &&
         (demand.image_bytes < kMinLargeImageBytes ||
          remaining_count > own_count * kColdHostPenalty);
}

bool PreemptionPlanner::MayPreempt(const ForkOccupancy& fork) const {
  return std::ranges::any_of(preemptible_forks_,
                             [&](Victim victim) { return IsPreemptibleBy(victim->second, fork); });
}

std::vector<PreemptionPlanner::Victim> PreemptionPlanner::SelectVictims(
    const std::string& host_name, const ForkOccupancy& fork, const CloneDemand& demand) {
  std::vector<Victim>& clones = victims_by_host_[host_name];
  std::ranges::sort(clones, {}, [&](Victim clone) { return RankVictim(clone, host_name, fork); });
  std::vector<Victim> victims;
  std::vector<CloneDemand> demands;
  for (const Victim clone : clones) {
    if (capacity_.HasRoomWithout(host_name, demands, demand)) break;
    if (!IsPreemptibleBy(clone->second, fork)) continue;
    victims.push_back(clone);
    demands.push_back(clone->second.placement.demand);
    core_counts_[clone->second.owner_uid] -= CountCores(demands.back());
  }
  for (const Victim victim : victims) {
    core_counts_[victim->second.owner_uid] += CountCores(victim->second.placement.demand);
  }
  if (!capacity_.HasRoomWithout(host_name, demands, demand)) victims.clear();
  return victims;
}

bool PreemptionPlanner::PlanClones(const ForkOccupancy& fork, const CloneDemand& demand,
                                   size_t host_count, std::vector<Candidate>& candidates) {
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
      return false;
    }
    for (const Victim victim : best_victims) {
      core_counts_[victim->second.owner_uid] -= CountCores(victim->second.placement.demand);
    }
    core_counts_[fork.owner_uid] += CountCores(demand);
    plan[best_name] = std::move(best_victims);
  }
  for (const auto& [name, victims] : plan) {
    for (const Victim victim : victims) {
      preemptions_.insert({victim->first, name});
      capacity_.RemoveEndingClone(name, victim->second.placement.demand);
      std::erase(victims_by_host_[name], victim);
    }
    capacity_.AddClone(name, demand);
  }
  std::erase_if(candidates,
                [&](const Candidate& candidate) { return plan.contains(candidate.host.name()); });
  return true;
}

}  // namespace flockfork
