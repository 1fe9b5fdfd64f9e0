// Decides which waiting forks get the free hosts. Does no I/O and reads no clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/time.h"
#include "cluster/queue/free_capacity.h"
#include "cluster/queue/preemption_planner.h"

namespace flockfork {

struct WaitingRequest {
  const QueueRequest* request = nullptr;
  // The request is expected shortly. The hosts that it would get stay free.
  bool is_anticipated = false;
};

// Hosts go, in this order, to
//   1. the restarts of lost clones;
//   2. a new fork that has been bypassed by kMaxBypassesPerHost clones for each host of the pool,
//      unless it is preemptible;
//   3. the user who occupies the fewest cores, and to that user's forks by priority and age.
// A fork that finds no room takes what PreemptionPlanner allows. If it still does not fit, it is
// skipped until min_clone_count clones have bypassed it. From then on, the hosts that it needs stay
// free, within the limits of HoldTimer. An elastic fork avoids cold hosts for some time after its
// first request; see delay_scheduling.h.
//
// The counts and those times are the only state. Not thread-safe.
class QueuePolicy {
 public:
  static constexpr uint64_t kMaxBypassesPerHost = 2;

  // A fork counts bypasses only while no older one of the same kind waits.
  struct BypassCounts {
    uint64_t as_oldest_of_user = 0;   // For rule 2.
    uint64_t as_oldest_of_group = 0;  // Among the user's forks with equal constraints. For holds.
  };

  // `requests` are sorted by fork ID, and `forks` has each of their forks. Returns the grants by
  // index in `requests`.
  std::map<size_t, proto::HostGrant> GrantHosts(std::span<const proto::HostRecord> hosts,
                                                const PoolOccupancy& forks,
                                                std::span<const WaitingRequest> requests,
                                                TimePoint now);
  // Returns the clones for whose room the forks of the last GrantHosts wait.
  const PreemptionPlan& GetPreemptions() const { return preemptions_; }
  // Returns when the same input can next have another result.
  TimePoint GetNextDelayEnd(TimePoint now) const;

 private:
  struct ColdHostDelays {
    uint32_t CountElapsed(TimePoint now) const;

    TimePoint start_time;
    Duration length;
  };

  // The forks whose counts the grants of one evaluation have raised.
  struct BypassedForkIds {
    std::vector<std::string> oldest_of_user;
    std::vector<std::string> oldest_of_group;
  };

  struct CountedGrant {
    uint32_t failed_start_count = 0;  // Of the request.
    proto::HostGrant grant;
    std::shared_ptr<const BypassedForkIds> bypassed;
  };

  // A host that has refused its clone has bypassed no fork.
  void UncountRefusedGrant(const QueueRequest& request);
  VictimStates GetVictimStates(TimePoint now) const;
  void RecordPreemptions(const PreemptionPlan& preemptions, const PoolOccupancy& forks,
                         TimePoint now);

  absl::flat_hash_map<std::string, CountedGrant> last_grants_;    // By fork ID.
  absl::flat_hash_map<std::string, BypassCounts> bypass_counts_;  // By fork ID.
  absl::flat_hash_map<std::string, ColdHostDelays> delays_;       // By fork ID.
  HoldTimer hold_timer_;
  PreemptionPlan preemptions_;
  std::map<Preemption, TimePoint> victim_deadlines_;  // Of the victims that have not ended yet.
  // By fork ID. Until then, a new fork waits for all the hosts that it preempts.
  absl::flat_hash_map<std::string, TimePoint> start_deadlines_;
};

}  // namespace flockfork
