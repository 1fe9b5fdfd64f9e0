// Chooses the hosts that a coordinator asks for capacity. The hosts decide whether they have it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/guest_process.h"
#include "cluster/placement/capacity.h"
#include "proto/descriptor.pb.h"
#include "proto/records.pb.h"
#include "slurm/host_list.h"

namespace flockfork {

struct PlacementRequest {
  proto::Platform platform;
  CloneDemand demand;
  // Equal for forks that are likely to have equal pages. Among otherwise equal hosts, forks with
  // one key prefer the same ones, and different keys spread evenly.
  uint64_t affinity_key = 0;
  // The incarnations of the hosts that have opened a recent generation of the same parent.
  absl::flat_hash_set<uint64_t> recent_hosts;
  absl::flat_hash_set<std::string> excluded_hosts;
  HostNameSet allowed_hosts;  // Empty allows every host.
  absl::flat_hash_set<std::string> last_resort_hosts;
  bool is_refused_while_draining = false;  // Refers to the host that places the clones.
  bool is_for_standby = false;  // A standby needs no cores, so cache affinity outranks load.
};

// What a host is expected to have of an image, from the most to the least.
enum class CacheAffinity {
  kSameParent,
  kSameIndex,
  kUnreported,  // One of recent_hosts that has evicted the image, or has not published it yet.
  kCold,
};

struct Candidate {
  proto::HostReference host;
  bool is_last_resort = false;
  bool is_full = false;  // By the estimate, so the host may still accept.
  // UINT32_MAX for a clone that states its cores, which no other clone competes for.
  uint32_t clone_count = 0;
  CacheAffinity cache_affinity = CacheAffinity::kCold;
  // Only for a clone that states its cores. The best fit leaves whole hosts to larger clones.
  uint64_t free_core_count = 0;
  uint64_t affinity_rank = 0;
  // How many hosts in a row have declined the clone for which this one is asked.
  uint32_t prior_decline_count = 0;

  bool IsPreferredTo(const Candidate& other) const;
};

// Why each host could not be used, by host name.
using HostRefusals = std::map<std::string, std::string>;

struct Placement {
  std::vector<Candidate> candidates;  // In order of preference.
  HostRefusals refusals;              // Hosts that are draining, incompatible or too small.
  bool has_queue = false;             // Other forks wait for hosts.
  // Other healthy hosts are then likely to be unlisted too, as after a stall of etcd.
  bool is_this_host_unlisted = false;
};

uint64_t ComputeAffinityKey(uid_t uid, const GuestSummary& guest);

// Returns the names of the hosts whose image for `affinity_key` has at least half the size of the
// largest one, and at least `min_bytes`.
absl::flat_hash_set<std::string> FindWarmHosts(std::span<const proto::HostRecord> live_hosts,
                                               uint64_t affinity_key, uint64_t min_bytes = 1);

Placement RankHosts(std::span<const proto::HostRecord> live_hosts, const PoolUsage& usage,
                    const PlacementRequest& request);

// Limits the clone hosts of a fork to those of the fork in whose clone it starts. Returns
// InvalidArgument if none remains.
absl::Status InheritCloneHosts(const proto::CloneRequirements& enclosing,
                               proto::CloneRequirements& requirements);

// Returns one clause per kind of reason, such as "; host7 and 2 more: draining".
std::string SummarizeRefusals(const HostRefusals& refusals);

// A hash that is equal in every process, unlike absl::Hash.
uint64_t HashStably(const std::string& text);

}  // namespace flockfork
