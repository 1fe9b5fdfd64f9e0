#include "cluster/placement/delay_scheduling.h"

#include <algorithm>

namespace flockfork {

Duration GetColdHostDelay(const CloneDemand& demand) {
  constexpr uint64_t kLoadedBytesPerMillisecond = 100'000;
  if (demand.core_count == 0 || demand.image_bytes < kMinLargeImageBytes) return {};
  return std::chrono::milliseconds(demand.image_bytes / kLoadedBytesPerMillisecond);
}

void RemoveColdCandidates(std::vector<Candidate>& candidates, size_t clone_count,
                          uint32_t elapsed_delay_count) {
  if (elapsed_delay_count >= kMaxDelayCount) return;
  const auto is_cold = [](const Candidate& candidate) {
    return candidate.cache_affinity == CacheAffinity::kCold;
  };
  if (candidates.size() - std::ranges::count_if(candidates, is_cold) >=
      clone_count * (elapsed_delay_count + 1)) {
    std::erase_if(candidates, is_cold);
  }
}

}  // namespace flockfork
