#include "cluster/queue/queue_policy.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <queue>

#include "cluster/placement/delay_scheduling.h"

namespace flockfork {
namespace {

constexpr double kColdHostPenalty = 1.125;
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
};

struct User {
  double core_count = 0;
  std::deque<Contender*> contenders;  // Those that may get another host, oldest first.
};

double CountCores(const CloneDemand& demand) { return std::max(demand.core_count, 1U); }

class Evaluation {
 public:
  Evaluation(std::span<const proto::HostRecord> hosts, const PoolOccupancy& forks,
             std::span<Contender> contenders, FreeCapacity::HostPredicate is_hold_suspended)
      : capacity_(hosts, forks, std::move(is_hold_suspended)),
        contenders_(contenders),
        max_bypass_count_(QueuePolicy::kMaxBypassesPerHost * hosts.size()) {
    for (const auto& [fork_id, fork] : forks) {
      users_[fork.owner_uid].core_count +=
          CountCores(fork.placement.demand) *
          static_cast<double>(fork.host_names.size() + fork.granted_host_names.size());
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
    for (const auto& [uid, user] : users_) {
      if (!user.contenders.empty()) ranks.emplace(user.core_count, user.contenders.front());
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

 private:
  // A user's cores and next fork. Lower is better; contenders_ is sorted by age.
  using Rank = std::pair<double, Contender*>;

  bool IsOverdue(const Contender& contender) const {
    return contender.bypass_counts.as_oldest_of_user >= max_bypass_count_;
  }

  // Without the penalty for a cold host, users with equal shares would exchange hosts, and so
  // images, whenever a clone exits.
  Rank RankUser(const User& user) {
    for (size_t index = 0; index < std::min(user.contenders.size(), kWarmSearchDepth); ++index) {
      Contender& contender = *user.contenders[index];
      if (!IsNextHostCold(contender)) return {user.core_count, &contender};
      if (IsOverdue(contender)) break;
    }
    return {user.core_count * kColdHostPenalty, user.contenders.front()};
  }

  bool IsNextHostCold(Contender& contender) {
    if (contender.request.placement.demand.image_bytes < kMinLargeImageBytes) return false;
    const Candidate* candidate = FindNextHost(contender);
    return candidate != nullptr && candidate->cache_affinity == CacheAffinity::kCold;
  }

  const Candidate* FindNextHost(Contender& contender) {
    if (!contender.candidates) {
      contender.candidates =
          capacity_.RankFreeHosts(contender.request, contender.fork, contender.elapsed_delay_count);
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

  bool HasFreeHosts(Contender& contender, uint32_t host_count) {
    if (FindNextHost(contender) == nullptr) return false;
    const auto has_room = [&](const Candidate& candidate) { return HasRoom(contender, candidate); };
    return host_count == 1 || std::ranges::count_if(*contender.candidates, has_room) >= host_count;
  }

  // Grants the minimum, or else one further host. Returns whether the fork may get more.
  bool ServeContender(Contender& contender) {
    const QueueRequest& request = contender.request;
    const bool is_first_grant = contender.granted_hosts.empty();
    const uint32_t host_count = is_first_grant ? request.min_clone_count : 1;
    const bool adds_parent =
        is_first_grant && !contender.fork.is_committed && contender.fork.granted_host_names.empty();
    // A hold may be waiting for the clone that waits for this fork.
    if (adds_parent && !request.is_nested && capacity_.WouldParentDisplaceHold(contender.fork))
      return false;
    if (!HasFreeHosts(contender, host_count)) {
      if (is_first_grant && !contender.fork.is_committed &&
          contender.bypass_counts.as_oldest_of_group >= host_count) {
        contender.exceeds_pool = !capacity_.HoldHostsForRequest(
            request, contender.elapsed_delay_count, IsOverdue(contender));
      }
      return false;
    }
    if (adds_parent) capacity_.AddParent(contender.fork);
    for (uint32_t index = 0; index < host_count; ++index) {
      contender.granted_hosts.push_back(TakeNextHost(contender));
      capacity_.AddClone(contender.granted_hosts.back().name(), request.placement.demand);
    }
    users_[contender.fork.owner_uid].core_count +=
        host_count * CountCores(request.placement.demand);
    return contender.granted_hosts.size() < request.max_clone_count;
  }

  FreeCapacity capacity_;
  const std::span<Contender> contenders_;
  const uint64_t max_bypass_count_;
  std::map<uint32_t, User> users_;
};

// Equal for forks that can use the same hosts.
size_t HashConstraints(const Contender& contender) {
  const PlacementRequest& placement = contender.fork.placement;
  return absl::HashOf(placement.allowed_hosts, placement.excluded_hosts,
                      placement.demand.core_count, placement.demand.memory_bytes);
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

  Evaluation evaluation(hosts, forks, contenders, [&](const std::string& host_name) {
    return hold_timer_.IsSuspended(host_name, now);
  });
  evaluation.ServeOverdueForks();
  evaluation.ServeUsers();
  hold_timer_.RecordHolds(evaluation.GetHolds(), now);

  std::map<size_t, proto::HostGrant> grants;
  uint64_t clone_count = 0;
  for (size_t index = 0; index < contenders.size(); ++index) {
    if (contenders[index].granted_hosts.empty() || contenders[index].is_anticipated) continue;
    grants[index] = evaluation.MakeGrant(contenders[index]);
    clone_count += contenders[index].granted_hosts.size();
  }
  if (clone_count == 0) return grants;
  const auto bypassed = std::make_shared<BypassedForkIds>();
  for (const auto& [index, grant] : grants) {
    const QueueRequest& request = contenders[index].request;
    last_grants_[request.fork_id] = {request.failed_start_count, grant, bypassed};
  }
  for (const Contender* contender :
       ListBypassedForks(contenders, [](const Contender&) { return size_t{0}; })) {
    bypass_counts_[contender->request.fork_id].as_oldest_of_user += clone_count;
    bypassed->oldest_of_user.push_back(contender->request.fork_id);
  }
  for (const Contender* contender : ListBypassedForks(contenders, HashConstraints)) {
    bypass_counts_[contender->request.fork_id].as_oldest_of_group += clone_count;
    bypassed->oldest_of_group.push_back(contender->request.fork_id);
  }
  return grants;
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
