// A group is warm if most members have about the same number of pages without a transfer.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "transport/congestion/median.h"

namespace flockfork {

inline uint64_t GetMinWarmPageCount(uint64_t warm_page_count) {
  return warm_page_count - warm_page_count / 16;
}

// A host with many more pages has been a standby, and has pages that no clone has used.
inline bool IsInWarmMajority(uint64_t reusable_page_count, uint64_t warm_page_count) {
  return reusable_page_count >= GetMinWarmPageCount(warm_page_count) &&
         GetMinWarmPageCount(reusable_page_count) <= warm_page_count;
}

// Returns the median of the members' `reusable_page_counts` if the group is warm, and otherwise 0.
inline uint64_t FindWarmPageCount(const std::vector<uint64_t>& reusable_page_counts) {
  // Exceeds the libraries, which a host has cached whatever the rest of the image is.
  constexpr uint64_t kMinPageCount = 3072;
  if (reusable_page_counts.empty()) return 0;
  const uint64_t median = FindMedian(reusable_page_counts, [](uint64_t count) { return count; });
  const size_t warm_count = std::ranges::count_if(
      reusable_page_counts, [&](uint64_t count) { return IsInWarmMajority(count, median); });
  return median >= kMinPageCount && 2 * warm_count > reusable_page_counts.size() ? median : 0;
}

}  // namespace flockfork
