// The order in which a coordinator asks hosts for capacity.
#pragma once

#include <deque>
#include <random>
#include <vector>

#include "cluster/placement/placement.h"

namespace flockfork {

// Yields the hosts in order of preference until one declines. A decline suggests a concurrent fork
// with the same ranking, which is about to take the next hosts too. The queue then draws at random
// from the first equally loaded hosts, in a window that grows with the declines. So coordinators
// diverge, and yet stay near the top of the ranking, where hosts are warm. Not thread-safe.
class CandidateQueue {
 public:
  // Each decline costs a round trip, and an even load is only a preference. A host that is asked
  // after this many declines in a row must not decline.
  static constexpr uint32_t kMaxDeclineCount = 3;

  explicit CandidateQueue(uint32_t seed) : generator_(seed) {}

  // Replaces the contents. `candidates` are in order of preference.
  void SetCandidates(std::vector<Candidate> candidates);
  const std::deque<Candidate>& GetCandidates() const { return candidates_; }

  // Requires a candidate.
  Candidate TakeNext();
  // Puts back a host that has declined because it runs `clone_count` clones, more than was assumed.
  void RecordDecline(Candidate candidate, uint32_t clone_count);

 private:
  std::deque<Candidate> candidates_;
  size_t decline_count_ = 0;
  // One element for each decline that has no replacement yet.
  std::vector<uint32_t> prior_decline_counts_;
  std::minstd_rand generator_;
};

}  // namespace flockfork
