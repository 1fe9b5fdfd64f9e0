// Parses each line of arbitrary bytes as a read name. The count of optical duplicates among those
// reads must equal that from a comparison of all pairs.

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string_view>
#include <vector>

#include "genomics/duplicates/optical_duplicates.h"

namespace flockfork {
namespace {

constexpr int kMaxDistance = 100;

bool AreNear(const ClusterLocation& first, const ClusterLocation& second) {
  return first.tile != -1 && first.tile == second.tile &&
         std::abs(first.x - second.x) <= kMaxDistance &&
         std::abs(first.y - second.y) <= kMaxDistance;
}

uint64_t CountByAllPairs(const std::vector<Cluster>& clusters) {
  std::vector<size_t> component_ids(clusters.size());
  std::iota(component_ids.begin(), component_ids.end(), 0);
  uint64_t duplicate_count = 0;
  for (size_t index = 0; index < clusters.size(); ++index) {
    for (size_t other_index = 0; other_index < index; ++other_index) {
      const size_t id = component_ids[index];
      const size_t other_id = component_ids[other_index];
      if (id != other_id && AreNear(clusters[index].location, clusters[other_index].location)) {
        std::ranges::replace(component_ids, id, other_id);
        ++duplicate_count;
      }
    }
  }
  return duplicate_count;
}

void CheckReadNames(std::string_view text) {
  std::vector<Cluster> clusters;
  for (const absl::string_view name :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    clusters.push_back({0, 0, ParseClusterLocation({name.data(), name.size()})});
  }
  const uint64_t expected_count = CountByAllPairs(clusters);
  if (CountOpticalDuplicates(clusters, kMaxDistance) != expected_count) std::abort();
}

}  // namespace
}  // namespace flockfork

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flockfork::CheckReadNames({reinterpret_cast<const char*>(data), size});
  return 0;
}
