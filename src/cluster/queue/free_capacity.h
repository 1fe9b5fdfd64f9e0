// An estimate of the room on each host, from which one evaluation of the queue subtracts.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/placement/capacity.h"
#include "cluster/queue/hold_timer.h"
#include "cluster/queue/queue_request.h"

namespace flockfork {

// A host refuses starts until an ended clone has released its resources, which must not end a hold.
// The delays of these retries add up to 2.5 s. A host that still refuses keeps no other one idle.
inline constexpr uint32_t kMaxFailedStartsForHold = 8;

// What one unfinished fork occupies.
struct ForkOccupancy {
  uint32_t owner_uid = 0;
  bool is_committed = false;
  PlacementRequest placement;           // The part that the record has.
  std::vector<std::string> host_names;  // Of its running clones.
  std::vector<std::string> granted_host_names;
  uint32_t restart_count = 0;                   // Its lost clones that have no new host yet.
  bool is_elastic = false;                      // Its restarts can wait without a limit.
  std::vector<std::string> standby_host_names;  // Those without one of its clones.
  std::string parent_host_name;                 // Empty once that host is lost.
  bool is_preemptible = false;
  int priority = 0;
  int64_t created_unix_us = 0;
  // A subset of host_names. A frozen clone counts in no share, but keeps its cores from all forks
  // that could not preempt it.
  std::vector<std::string> frozen_host_names;
};

using PoolOccupancy = std::map<std::string, ForkOccupancy>;  // By fork ID.

// Does no I/O. `hosts` must outlive it.
class FreeCapacity {
 public:
  using HostPredicate = std::function<bool(const std::string& host_name)>;

  FreeCapacity(std::span<const proto::HostRecord> hosts, const PoolOccupancy& forks,
               HostPredicate is_hold_suspended);

  bool HasRoom(const std::string& host_name, const CloneDemand& demand) const;
  // With `is_memory_kept`, the `victims` are frozen, and otherwise ended.
  bool HasRoomWithout(const std::string& host_name, std::span<const CloneDemand> victims,
                      bool is_memory_kept, const CloneDemand& demand) const;
  // Returns the usable hosts without room and without a clone of `fork`, in order of preference.
  std::vector<Candidate> RankFullHosts(const QueueRequest& request, const ForkOccupancy& fork,
                                       uint32_t elapsed_delay_count) const;
  // Returns the hosts with room for a further clone of `fork` in order of preference, or none if
  // they are evidently fewer than `min_count`.
  std::vector<Candidate> RankFreeHosts(const QueueRequest& request, const ForkOccupancy& fork,
                                       uint32_t elapsed_delay_count, size_t min_count) const;

  // Hosts never refuse a parent, so the start of `fork` could take the room that its parent's host
  // keeps for a restart or an overdue request. Tells whether it would exceed max_fork_count or the
  // memory there.
  bool WouldParentDisplaceHold(const ForkOccupancy& fork) const;

  // Adds the snapshot, which the parent's host counts from the commit.
  void AddParent(const ForkOccupancy& fork);
  void AddClone(const std::string& host_name, const CloneDemand& demand);
  // Only HasRoomWithout counts the room of that clone. HasRoom is false for its host afterwards.
  void RemoveVictim(const std::string& host_name, const CloneDemand& demand, bool is_memory_kept);
  // Once a round of restarts has found too few hosts with room, holds all usable ones.
  void HoldHostsForRestarts(const std::string& fork_id, const ForkOccupancy& fork);
  // Adds min_clone_count clones to the hosts that are closest to having room, so that smaller
  // clones do not take what becomes free there. Returns false if the pool has too few usable hosts.
  // An overdue request holds all hosts without room, because any of them may be the next to have
  // it.
  bool HoldHostsForRequest(const QueueRequest& request, uint32_t elapsed_delay_count,
                           bool is_overdue);
  const HostHolds& GetHolds() const { return holds_; }

 private:
  std::vector<Candidate> RankUsableHosts(const QueueRequest& request, const ForkOccupancy& fork,
                                         uint32_t elapsed_delay_count) const;
  void HoldHost(const std::string& fork_id, const Candidate& candidate, const CloneDemand& demand);
  bool IsFreeForFork(const std::string& host_name, const PlacementRequest& placement,
                     const ForkOccupancy& fork) const;

  std::vector<std::string> ListFreeHosts(const PlacementRequest& placement,
                                         const ForkOccupancy& fork, size_t max_count) const;

  // Makes WouldParentDisplaceHold check these hosts.
  void ProtectFromParents(std::span<const Candidate> candidates, bool is_suspendable);

  const std::span<const proto::HostRecord> hosts_;
  absl::flat_hash_map<std::string_view, Resources> capacities_;  // By host name.
  PoolUsage usage_;
  HostHolds holds_;
  std::map<std::string, Resources> protected_capacities_;  // By host name.
  const HostPredicate is_hold_suspended_;
  // The capacity of each host with room for the smallest possible clone. Few in a full pool.
  std::map<std::string, Resources> open_hosts_;
};

}  // namespace flockfork
