#include "cluster/queue/queue_policy.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <queue>

#include "cluster/placement/delay_scheduling.h"

namespace flockfork {
namespace {

// A short job would end before it has grown onto the hosts that become free last.
constexpr Duration kPreemptionTimeout = 1s;
// A clone gets 0.5 s for its tasks, and 0.5 s for the receipt of their outputs.
constexpr Duration kVictimTimeout = 3s;
// After that many, the estimate of the room is wrong, and further preemptions would gain nothing.
constexpr uint32_t kMaxFailedStartsForPreemption = 8;
// How many of a user's oldest forks are searched for one whose next host is warm.
constexpr size_t kWarmSearchDepth = 8;

// The state of one request during one evaluation.
struct Contender {
  const QueueRequest& request;
  const ForkOccupancy& fork;
  bool is_anticipated = false;
  uint32_t elapsed_delay_count = 0;
  QueuePolicy::BypassCounts bypass_counts;
  bool exceeds_pool = false;  // The usable hosts are too few even when they are idle.
  std::optional<std::vector<Candidate>> candidates;  // The most preferred comes last.
  std::vector<proto::HostReference> granted_hosts;
  std::optional<std::vector<Candidate>> full_candidates;  // The most preferred comes first.
  uint32_t preempted_host_count = 0;
};

struct User {
  std::deque<Contender*> contenders;  // Those that may get another host, by priority and age.
};

class Evaluation {
 public:
  Evaluation(std::span<const proto::HostRecord> hosts, const PoolOccupancy& forks,
             std::span<Contender> contenders, FreeCapacity::HostPredicate is_hold_suspended,
             VictimStates victim_states)
      : capacity_(hosts, forks, std::move(is_hold_suspended)),
        contenders_(contenders),
        max_bypass_count_(QueuePolicy::kMaxBypassesPerHost * hosts.size()),
        planner_(forks, std::move(victim_states), capacity_, core_counts_) {
    for (const auto& [fork_id, fork] : forks) {
      core_counts_[fork.owner_uid] +=
          CountCores(fork.placement.demand) *
          static_cast<double>(fork.host_names.size() - fork.frozen_host_names.size() +
                              fork.granted_host_names.size());
      capacity_.HoldHostsForRestarts(fork_id, fork);
    }
  }

  void ServeOverdueForks() {
    for (Contender& contender : contenders_) {
      const bool is_overdue = IsOverdue(contender) && !contender.fork.is_committed;
      if (!is_overdue || ServeContender(contender)) {
        users_[contender.fork.owner_uid].contenders.push_back(&contender);
      }
    }
  }

  // A user's rank can worsen while others are served, so it is checked when the user comes first.
  void ServeUsers() {
    std::priority_queue<Rank, std::vector<Rank>, std::greater<>> ranks;
    for (auto& [uid, user] : users_) {
      std::ranges::stable_sort(user.contenders, std::greater(),
                               [](const Contender* contender) { return contender->fork.priority; });
      ranks.emplace(core_counts_[uid], user.contenders.front());
    }
    while (!ranks.empty()) {
      const Rank rank = ranks.top();
      ranks.pop();
      User& user = users_[rank.second->fork.owner_uid];
      if (RankUser(user) == rank && !ServeContender(*rank.second)) {
        user.contenders.erase(std::ranges::find(user.contenders, rank.second));
      }
      if (!user.contenders.empty()) ranks.push(RankUser(user));
    }
  }

  proto::HostGrant MakeGrant(Contender& contender) {
    proto::HostGrant grant;
    *grant.mutable_hosts() = {contender.granted_hosts.begin(), contender.granted_hosts.end()};
    while (grant.spare_hosts_size() < 4 + grant.hosts_size() / 8 && FindNextHost(contender)) {
      *grant.add_spare_hosts() = TakeNextHost(contender);
    }
    return grant;
  }

  const HostHolds& GetHolds() const { return capacity_.GetHolds(); }
  const PreemptionPlan& GetPreemptions() const { return planner_.GetPreemptions(); }

 private:
  // A user's cores and next fork. Lower is better; contenders_ is sorted by age.
  using Rank = std::pair<double, Contender*>;

  bool HasReachedBypassLimit(const Contender& contender) const {
    return contender.bypass_counts.as_oldest_of_user >= max_bypass_count_;
  }

  bool IsOverdue(const Contender& contender) const {
    return !contender.fork.is_preemptible && HasReachedBypassLimit(contender);
  }

  // A host refuses a start until an ended clone has released its cores. Without a hold until the
  // retry, a job of a lower priority would take that host.
  static bool AwaitsRetry(const Contender& contender) {
    const QueueRequest& request = contender.request;
    return contender.fork.is_preemptible && request.failed_start_count <= kMaxFailedStartsForHold &&
           std::ranges::any_of(request.refusing_hosts, [&](const std::string& name) {
             return request.placement.excluded_hosts.contains(name);
           });
  }

  // Without the penalty for a cold host, users with equal shares would exchange hosts, and so
  // images, whenever a clone exits.
  Rank RankUser(const User& user) {
    const ForkOccupancy& first_fork = user.contenders.front()->fork;
    const double core_count = core_counts_[first_fork.owner_uid];
    for (size_t index = 0; index < std::min(user.contenders.size(), kWarmSearchDepth); ++index) {
      Contender& contender = *user.contenders[index];
      if (contender.fork.priority < first_fork.priority) break;
      if (!IsNextHostCold(contender)) return {core_count, &contender};
      if (HasReachedBypassLimit(contender)) break;
    }
    return {core_count * kColdHostPenalty, user.contenders.front()};
  }

  bool IsNextHostCold(Contender& contender) {
    if (contender.request.placement.demand.image_bytes < kMinLargeImageBytes) return false;
    const Candidate* candidate = FindNextHost(contender);
    return candidate != nullptr && candidate->cache_affinity == CacheAffinity::kCold;
  }

  const Candidate* FindNextHost(Contender& contender) {
    if (!contender.candidates) {
      const uint32_t min_count = MayPreempt(contender) ? 1 : contender.request.min_clone_count;
      contender.candidates = capacity_.RankFreeHosts(contender.request, contender.fork,
                                                     contender.elapsed_delay_count, min_count);
      std::ranges::reverse(*contender.candidates);
    }
    std::vector<Candidate>& candidates = *contender.candidates;
    while (!candidates.empty() && !HasRoom(contender, candidates.back())) candidates.pop_back();
    return candidates.empty() ? nullptr : &candidates.back();
  }

  proto::HostReference TakeNextHost(Contender& contender) {
    proto::HostReference host = FindNextHost(contender)->host;
    contender.candidates->pop_back();
    return host;
  }

  bool HasRoom(const Contender& contender, const Candidate& candidate) const {
    return capacity_.HasRoom(candidate.host.name(), contender.request.placement.demand);
  }

  uint32_t CountFreeHosts(Contender& contender, uint32_t max_count) {
    if (FindNextHost(contender) == nullptr) return 0;
    if (max_count == 1) return 1;
    const auto has_room = [&](const Candidate& candidate) { return HasRoom(contender, candidate); };
    return std::min<size_t>(std::ranges::count_if(*contender.candidates, has_room), max_count);
  }

  bool MayPreempt(const Contender& contender) const {
    return !contender.is_anticipated &&
           contender.request.failed_start_count < kMaxFailedStartsForPreemption &&
           planner_.MayPreempt(contender.fork);
  }

  bool PreemptHosts(Contender& contender, uint32_t host_count) {
    if (!MayPreempt(contender)) return false;
    if (!contender.full_candidates) {
      contender.full_candidates =
          capacity_.RankFullHosts(contender.request, contender.fork, contender.elapsed_delay_count);
    }
    const auto free_hosts = planner_.PlanClones(contender.fork, contender.request, host_count,
                                                *contender.full_candidates);
    if (!free_hosts) return false;
    std::ranges::copy(*free_hosts, std::back_inserter(contender.granted_hosts));
    contender.preempted_host_count += host_count - free_hosts->size();
    return true;
  }

  // Grants the minimum, or else one further host. Returns whether the fork may get more.
  bool ServeContender(Contender& contender) {
    const QueueRequest& request = contender.request;
    const bool is_first_grant =
        contender.granted_hosts.empty() && contender.preempted_host_count == 0;
    const uint32_t host_count = is_first_grant ? request.min_clone_count : 1;
    const bool adds_parent =
        is_first_grant && !contender.fork.is_committed && contender.fork.granted_host_names.empty();
    // A hold may be waiting for the clone that waits for this fork.
    if (adds_parent && !request.is_nested && capacity_.WouldParentDisplaceHold(contender.fork))
      return false;
    const uint32_t free_count = CountFreeHosts(contender, host_count);
    const double free_core_count = free_count * CountCores(request.placement.demand);
    core_counts_[contender.fork.owner_uid] += free_core_count;
    if (free_count < host_count && !PreemptHosts(contender, host_count - free_count)) {
      core_counts_[contender.fork.owner_uid] -= free_core_count;
      if (is_first_grant && !contender.fork.is_committed &&
          (contender.bypass_counts.as_oldest_of_group >= host_count || AwaitsRetry(contender))) {
        contender.exceeds_pool = !capacity_.HoldHostsForRequest(
            request, contender.elapsed_delay_count, IsOverdue(contender));
      }
      return false;
    }
    if (adds_parent) capacity_.AddParent(contender.fork);
    for (uint32_t index = 0; index < free_count; ++index) {
      contender.granted_hosts.push_back(TakeNextHost(contender));
      capacity_.AddClone(contender.granted_hosts.back().name(), request.placement.demand);
    }
    return contender.granted_hosts.size() + contender.preempted_host_count <
           request.max_clone_count;
  }

  FreeCapacity capacity_;
  const std::span<Contender> contenders_;
  const uint64_t max_bypass_count_;
  std::map<uint32_t, User> users_;
  UserCoreCounts core_counts_;
  PreemptionPlanner planner_;
};

// Equal for forks that are served by age. A job of `map` can wait without a limit, and so must not
// keep a younger fork of another rank from counting its bypasses.
size_t HashRank(const Contender& contender) {
  return absl::HashOf(contender.fork.is_preemptible, contender.fork.priority);
}

// Equal for forks that can use the same hosts.
size_t HashConstraints(const Contender& contender) {
  const PlacementRequest& placement = contender.fork.placement;
  return absl::HashOf(placement.allowed_hosts, placement.excluded_hosts,
                      placement.demand.core_count, placement.demand.memory_bytes,
                      contender.fork.priority);
}

// Returns each user's oldest new fork and oldest running fork with each value of `get_group`, among
// those that got no host.
std::vector<const Contender*> ListBypassedForks(std::span<const Contender> contenders,
                                                size_t (*get_group)(const Contender&)) {
  absl::flat_hash_set<std::tuple<uint32_t, bool, size_t>> groups;
  std::vector<const Contender*> bypassed;
  for (const Contender& contender : contenders) {
    if (contender.granted_hosts.empty() && !contender.exceeds_pool && !contender.is_anticipated &&
        groups.emplace(contender.fork.owner_uid, contender.fork.is_committed, get_group(contender))
            .second) {
      bypassed.push_back(&contender);
    }
  }
  return bypassed;
}

}  // namespace

std::map<size_t, proto::HostGrant> QueuePolicy::GrantHosts(std::span<const proto::HostRecord> hosts,
                                                           const PoolOccupancy& forks,
                                                           std::span<const WaitingRequest> requests,
                                                           TimePoint now) {
  const auto has_ended = [&](const auto& entry) { return !forks.contains(entry.first); };
  absl::erase_if(bypass_counts_, has_ended);
  absl::erase_if(start_deadlines_, has_ended);
  absl::erase_if(delays_, has_ended);
  absl::erase_if(last_grants_, has_ended);
  for (const WaitingRequest& waiting : requests) UncountRefusedGrant(*waiting.request);
  std::vector<Contender> contenders;
  contenders.reserve(requests.size());
  for (const auto& [request, is_anticipated] : requests) {
    const Duration delay = request->is_elastic ? GetColdHostDelay(request->placement.demand) : 0s;
    const ColdHostDelays& delays =
        delays_.try_emplace(request->fork_id, ColdHostDelays{now, delay}).first->second;
    contenders.push_back(
        {*request, forks.at(request->fork_id), is_anticipated, delays.CountElapsed(now)});
    const auto entry = bypass_counts_.find(request->fork_id);
    // A new fork that has a grant is no longer overdue.
    if (entry != bypass_counts_.end() && (!is_anticipated || contenders.back().fork.is_committed)) {
      contenders.back().bypass_counts = entry->second;
    }
  }

  const auto is_hold_suspended = [&](const std::string& host_name) {
    return hold_timer_.IsSuspended(host_name, now);
  };
  Evaluation evaluation(hosts, forks, contenders, is_hold_suspended, GetVictimStates(now));
  evaluation.ServeOverdueForks();
  evaluation.ServeUsers();
  hold_timer_.RecordHolds(evaluation.GetHolds(), now);
  RecordPreemptions(evaluation.GetPreemptions(), forks, now);

  std::map<size_t, proto::HostGrant> grants;
  uint64_t clone_count = 0;
  for (size_t index = 0; index < contenders.size(); ++index) {
    const Contender& contender = contenders[index];
    const bool awaits_preemptions =
        contender.preempted_host_count > 0 && !contender.fork.is_committed &&
        now < start_deadlines_.try_emplace(contender.request.fork_id, now + kPreemptionTimeout)
                  .first->second;
    if (awaits_preemptions || contender.is_anticipated ||
        contender.granted_hosts.size() < contender.request.min_clone_count) {
      continue;
    }
    grants[index] = evaluation.MakeGrant(contenders[index]);
    clone_count += contenders[index].granted_hosts.size();
  }
  if (clone_count == 0) return grants;
  const auto bypassed = std::make_shared<BypassedForkIds>();
  for (const auto& [index, grant] : grants) {
    const QueueRequest& request = contenders[index].request;
    last_grants_[request.fork_id] = {request.failed_start_count, grant, bypassed};
  }
  for (const Contender* contender : ListBypassedForks(contenders, HashRank)) {
    bypass_counts_[contender->request.fork_id].as_oldest_of_user += clone_count;
    bypassed->oldest_of_user.push_back(contender->request.fork_id);
  }
  for (const Contender* contender : ListBypassedForks(contenders, HashConstraints)) {
    bypass_counts_[contender->request.fork_id].as_oldest_of_group += clone_count;
    bypassed->oldest_of_group.push_back(contender->request.fork_id);
  }
  return grants;
}

VictimStates QueuePolicy::GetVictimStates(TimePoint now) const {
  VictimStates states;
  for (const auto& [preemption, deadline] : victim_deadlines_) {
    states[preemption] = now < deadline ? VictimState::kEnding : VictimState::kUnresponsive;
  }
  return states;
}

void QueuePolicy::RecordPreemptions(const PreemptionPlan& preemptions, const PoolOccupancy& forks,
                                    TimePoint now) {
  preemptions_ = preemptions;
  for (const auto& [preemption, may_freeze] : preemptions) {
    victim_deadlines_.try_emplace(preemption, now + kVictimTimeout);
  }
  std::erase_if(victim_deadlines_, [&](const auto& entry) {
    const auto& [fork_id, host_name] = entry.first;
    const auto fork = forks.find(fork_id);
    if (fork == forks.end() || std::ranges::count(fork->second.host_names, host_name) == 0) {
      return true;
    }
    const auto preemption = preemptions.find(entry.first);
    return (preemption == preemptions.end() || preemption->second) &&
           std::ranges::count(fork->second.frozen_host_names, host_name) > 0;
  });
}

void QueuePolicy::UncountRefusedGrant(const QueueRequest& request) {
  const auto last = last_grants_.find(request.fork_id);
  if (last == last_grants_.end() || request.failed_start_count <= last->second.failed_start_count)
    return;
  const uint64_t refusal_count =
      std::ranges::count_if(last->second.grant.hosts(), [&](const proto::HostReference& host) {
        return std::ranges::count(request.refusing_hosts, host.name()) > 0;
      });
  const auto subtract_refusals = [&](const auto& fork_ids, uint64_t BypassCounts::*field) {
    for (const std::string& fork_id : fork_ids) {
      if (const auto counts = bypass_counts_.find(fork_id); counts != bypass_counts_.end())
        counts->second.*field -= std::min(counts->second.*field, refusal_count);
    }
  };
  subtract_refusals(last->second.bypassed->oldest_of_user, &BypassCounts::as_oldest_of_user);
  subtract_refusals(last->second.bypassed->oldest_of_group, &BypassCounts::as_oldest_of_group);
  last_grants_.erase(last);
}

uint32_t QueuePolicy::ColdHostDelays::CountElapsed(TimePoint now) const {
  return now - start_time >= kMaxDelayCount * length ? kMaxDelayCount : (now - start_time) / length;
}

TimePoint QueuePolicy::GetNextDelayEnd(TimePoint now) const {
  TimePoint next_time = hold_timer_.GetNextChangeTime();
  for (const auto& [fork_id, delays] : delays_) {
    if (const uint32_t elapsed_count = delays.CountElapsed(now); elapsed_count < kMaxDelayCount) {
      next_time = std::min(next_time, delays.start_time + (elapsed_count + 1) * delays.length);
    }
  }
  return next_time;
}

}  // namespace flockfork
