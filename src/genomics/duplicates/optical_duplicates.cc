#include "genomics/duplicates/optical_duplicates.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

namespace flockfork {
namespace {

// Ignores the text after the digits.
std::optional<int16_t> ParseCoordinate(std::string_view field) {
  const bool is_negative = field.starts_with('-');
  if (is_negative) field.remove_prefix(1);
  uint32_t value = 0;
  size_t index = 0;
  for (; index < field.size() && absl::ascii_isdigit(field[index]); ++index) {
    value = value * 10 + (field[index] - '0');
  }
  if (index == 0) return std::nullopt;
  return static_cast<int16_t>(is_negative ? -value : value);
}

std::tuple<int, int, int> GetTileKey(const Cluster& cluster) {
  return {int{cluster.read_group_index}, int{cluster.is_first_read_reverse}, cluster.location.tile};
}

size_t FindRoot(std::vector<size_t>& parents, size_t index) {
  while (parents[index] != index) index = parents[index] = parents[parents[index]];
  return index;
}

}  // namespace

ClusterLocation ParseClusterLocation(std::string_view read_name) {
  const auto field_count = std::ranges::count(read_name, ':') + 1;
  if (field_count != 5 && field_count != 7) return {};
  ClusterLocation location;
  for (int16_t* const coordinate : {&location.y, &location.x, &location.tile}) {
    const size_t offset = read_name.rfind(':');
    const std::optional<int16_t> value = ParseCoordinate(read_name.substr(offset + 1));
    if (!value.has_value()) return {};
    *coordinate = *value;
    read_name = read_name.substr(0, offset);
  }
  return location;
}

// A sweep along x. The clusters of the window that are near a new one and on the same side in y are
// already connected, so its two neighbors in y suffice.
uint64_t CountOpticalDuplicates(std::span<Cluster> clusters, uint32_t max_distance) {
  std::ranges::sort(clusters, {}, [](const Cluster& cluster) {
    return std::pair(GetTileKey(cluster), cluster.location.x);
  });
  const auto is_near = [max_distance](int64_t first, int64_t second) {
    return std::abs(first - second) <= max_distance;
  };
  std::vector<size_t> parents(clusters.size());
  std::iota(parents.begin(), parents.end(), 0);
  std::set<std::pair<int16_t, size_t>> window;  // The y and the index of each cluster.
  uint64_t duplicate_count = 0;
  for (size_t index = 0, begin_index = 0; index < clusters.size(); ++index) {
    const ClusterLocation& location = clusters[index].location;
    if (location.tile == -1) continue;
    for (; GetTileKey(clusters[begin_index]) != GetTileKey(clusters[index]) ||
           !is_near(clusters[begin_index].location.x, location.x);
         ++begin_index) {
      window.erase({clusters[begin_index].location.y, begin_index});
    }
    const auto connect_neighbor = [&](const std::pair<int16_t, size_t>& neighbor) {
      if (!is_near(neighbor.first, location.y)) return;
      const size_t root = FindRoot(parents, neighbor.second);
      if (root != index) ++duplicate_count;
      parents[root] = index;
    };
    const auto entry = window.emplace(location.y, index).first;
    if (entry != window.begin()) connect_neighbor(*std::prev(entry));
    if (std::next(entry) != window.end()) connect_neighbor(*std::next(entry));
  }
  return duplicate_count;
}

}  // namespace flockfork
