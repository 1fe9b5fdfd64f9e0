#include "cluster/placement/delay_scheduling.h"

#include <algorithm>

namespace flockfork {

Duration GetColdHostDelay(const CloneDemand& demand) {
  constexpr uint64_t kLoadedBytesPerMillisecond = 200'000;
  if (demand.core_count == 0 || demand.image_bytes < kMinLargeImageBytes) return {};
  return std::chrono::milliseconds(demand.image_bytes / kLoadedBytesPerMillisecond);
}

void RemoveColdCandidates(std::vector<Candidate>& candidates, size_t clone_count) {
  const auto is_cold = [](const Candidate& candidate) { return candidate.warmth == Warmth::kCold; };
  if (candidates.size() - std::ranges::count_if(candidates, is_cold) >= clone_count) {
    std::erase_if(candidates, is_cold);
  }
}

}  // namespace flockfork
