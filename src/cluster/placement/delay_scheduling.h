// An elastic fork waits for busy warm hosts about as long as a cold host would take to load its
// image. See journal/warm-placement.md.
#pragma once

#include <vector>

#include "base/time.h"
#include "cluster/placement/placement.h"

namespace flockfork {

// A smaller image reaches a cold host so quickly that it is not worth a delay or another order.
inline constexpr uint64_t kMinLargeImageBytes = uint64_t{64} << 20;

// Returns how long a new elastic fork avoids cold hosts. That is 0 if it states no cores, because
// it would not wait for a busy host but share its cores.
Duration GetColdHostDelay(const CloneDemand& demand);

// Does nothing unless at least `clone_count` candidates, free or not, are warm.
void RemoveColdCandidates(std::vector<Candidate>& candidates, size_t clone_count);

}  // namespace flockfork
