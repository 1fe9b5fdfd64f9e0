// An elastic fork waits for busy warm hosts about as long as a cold host would take to load its
// image, once for each multiple of its clone count that is warm. See journal/warm-placement.md and
// journal/pool-throughput.md.
#pragma once

#include <vector>

#include "base/time.h"
#include "cluster/placement/placement.h"

namespace flockfork {

// A smaller image reaches a cold host so quickly that it is not worth a delay or another order.
inline constexpr uint64_t kMinLargeImageBytes = uint64_t{64} << 20;
inline constexpr uint32_t kMaxDelayCount = 4;

// Returns the length of one delay. That is 0 if the fork states no cores, because
// it would not wait for a busy host but share its cores.
Duration GetColdHostDelay(const CloneDemand& demand);

// Does nothing after kMaxDelayCount delays, or unless `clone_count` candidates, free or not, are
// warm for the current delay and as many for each elapsed one.
void RemoveColdCandidates(std::vector<Candidate>& candidates, size_t clone_count,
                          uint32_t elapsed_delay_count = 0);

}  // namespace flockfork
