#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <string_view>

namespace flockfork {

// A cluster's position on the flow cell. Picard truncates each number to 16 bits.
struct ClusterLocation {
  int16_t tile = -1;  // -1 if the read's name has no location.
  int16_t x = -1;
  int16_t y = -1;

  auto operator<=>(const ClusterLocation&) const = default;
};

// Takes the last three fields of a name with five or seven, as Picard does by default.
ClusterLocation ParseClusterLocation(std::string_view read_name);

// Pairs can be optical duplicates only if their read groups and their first reads' strands agree.
struct Cluster {
  static constexpr size_t kMaxReadGroupCount = (1 << 15) - 1;

  uint16_t read_group_index : 15 = 0;
  uint16_t is_first_read_reverse : 1 = 0;
  ClusterLocation location;
};

// Clusters of one tile are connected if both coordinates differ by at most `max_distance`. All but
// one of each connected component count. Reorders `clusters`.
uint64_t CountOpticalDuplicates(std::span<Cluster> clusters, uint32_t max_distance);

}  // namespace flockfork
