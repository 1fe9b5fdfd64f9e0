// Chooses the hosts that a coordinator asks for capacity. The hosts decide whether they have it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <span>
#include <string>
#include <vector>

#include "proto/descriptor.pb.h"
#include "proto/records.pb.h"

namespace flockfork {

struct PlacementRequest {
  proto::Platform platform;
  // Equal for forks that are likely to have equal pages. Among equally loaded hosts, forks with one
  // key prefer the same ones, whose reuse caches are then warm, and different keys spread evenly.
  uint64_t affinity_key = 0;
  absl::flat_hash_set<std::string> excluded_hosts;
  absl::flat_hash_set<std::string> last_resort_hosts;
  bool is_refused_while_draining = false;  // Refers to the host that places the clones.
};

struct Candidate {
  proto::HostReference host;
  bool is_last_resort = false;
  uint32_t clone_count = 0;
  uint64_t affinity_rank = 0;
  // How many hosts in a row have declined the clone for which this one is asked.
  uint32_t prior_decline_count = 0;

  bool IsPreferredTo(const Candidate& other) const;
};

// Why each host could not be used, by host name.
using HostRefusals = std::map<std::string, std::string>;

struct Placement {
  std::vector<Candidate> candidates;  // In order of preference.
  HostRefusals refusals;              // Draining and incompatible hosts.
};

// `clone_counts` is the estimated load by host name; a missing host is idle.
Placement RankHosts(std::span<const proto::HostRecord> live_hosts,
                    const absl::flat_hash_map<std::string, uint32_t>& clone_counts,
                    const PlacementRequest& request);

// Returns one clause per kind of reason, such as "; host7 and 2 more: draining".
std::string SummarizeRefusals(const HostRefusals& refusals);

// A hash that is equal in every process, unlike absl::Hash.
uint64_t HashStably(const std::string& text);

}  // namespace flockfork
