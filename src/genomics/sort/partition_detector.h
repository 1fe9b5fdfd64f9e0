#pragma once

#include <cstdint>
#include <map>
#include <set>

namespace flockfork {

// Finds the workers that have to leave a sort, because they run tasks but cannot exchange runs with
// all others. A worker is identified by the ID of its run file.
class PartitionDetector {
 public:
  // The worker `reporter_id` could not fetch the runs of `holder_id` in the current round.
  void AddFailure(uint64_t reporter_id, uint64_t holder_id);

  // Returns few workers without which no repeated failure remains. A failure is repeated if its
  // holder has failed in an earlier round, and so has been reachable for recomputed tasks since.
  std::set<uint64_t> FinishRound();

 private:
  std::set<uint64_t> earlier_holder_ids_;
  std::set<uint64_t> holder_ids_;
  std::map<uint64_t, std::set<uint64_t>> unreachable_ids_;  // Of repeated failures; symmetric.
};

}  // namespace flockfork
