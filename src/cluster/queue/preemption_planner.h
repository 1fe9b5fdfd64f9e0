// Selects the clones that are preempted for a waiting fork. Does no I/O.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/queue/free_capacity.h"

namespace flockfork {

struct Preemption {
  auto operator<=>(const Preemption&) const = default;

  std::string fork_id;
  std::string host_name;
};

using PreemptionPlan = std::map<Preemption, bool>;  // The value is whether the clone may freeze.
// Lower is selected first.
enum class VictimState : uint8_t {
  kFrozen,
  kEnding,  // An earlier evaluation has selected it.
  kRunning,
  kUnresponsive,  // It has not ended in time: it is blocked in the kernel, or its host is cut off.
};
using VictimStates = std::map<Preemption, VictimState>;  // Omits kFrozen and kRunning.
using UserCoreCounts = std::map<uint32_t, double>;       // By user ID.

// A user's share counts this much more for a host that lacks the user's large image.
inline constexpr double kColdHostPenalty = 1.125;

inline double CountCores(const CloneDemand& demand) { return std::max(demand.core_count, 1U); }

// For one evaluation of the queue. A clone of a preemptible fork is preempted for a fork of its own
// user that has a higher priority, and for another user who then has at most an equal share. So the
// queue would grant the host to that fork, and the clone cannot take it back.
class PreemptionPlanner {
 public:
  PreemptionPlanner(const PoolOccupancy& forks, VictimStates victim_states, FreeCapacity& capacity,
                    UserCoreCounts& core_counts);

  // A cheap precondition of PlanClones.
  bool MayPreempt(const ForkOccupancy& fork) const;
  // Makes room for one clone of `fork` on each of `host_count` of `candidates`, and removes those.
  // Updates the capacity and the core counts. Returns the hosts that have the room already, because
  // their victims are frozen. Changes nothing if it returns nothing.
  std::optional<std::vector<proto::HostReference>> PlanClones(const ForkOccupancy& fork,
                                                              const QueueRequest& request,
                                                              size_t host_count,
                                                              std::vector<Candidate>& candidates);

  const PreemptionPlan& GetPreemptions() const { return preemptions_; }

 private:
  using Victim = const PoolOccupancy::value_type*;

  bool IsPreemptibleBy(const ForkOccupancy& victim, bool is_frozen,
                       const ForkOccupancy& fork) const;
  bool MayFreeze(const std::string& host_name, const std::vector<Victim>& victims,
                 const QueueRequest& request) const;
  // Returns whether the host has the room already.
  bool ApplyPlan(const std::string& host_name, const std::vector<Victim>& victims,
                 const QueueRequest& request);
  // Returns the clones that must end on the host, or none if that cannot make room.
  std::vector<Victim> SelectVictims(const std::string& host_name, const ForkOccupancy& fork,
                                    const CloneDemand& demand);
  // Lower is preempted first.
  auto RankVictim(Victim victim, const std::string& host_name, const ForkOccupancy& fork) const;

  const VictimStates victim_states_;
  FreeCapacity& capacity_;
  UserCoreCounts& core_counts_;
  std::vector<Victim> preemptible_forks_;
  std::map<std::string, std::vector<Victim>> victims_by_host_;
  PreemptionPlan preemptions_;
};

}  // namespace flockfork
