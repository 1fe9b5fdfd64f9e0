#include "cluster/placement/candidate_queue.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <span>

namespace flockfork {
namespace {

constexpr size_t kHostCount = 1000;
constexpr size_t kCloneCount = 64;

// A host's affinity_rank is its index.
CandidateQueue MakeQueue(uint32_t seed) {
  std::vector<Candidate> candidates(kHostCount);
  for (size_t index = 0; index < kHostCount; ++index) candidates[index].affinity_rank = index;
  CandidateQueue queue(seed);
  queue.SetCandidates(std::move(candidates));
  return queue;
}

struct Outcome {
  std::vector<uint32_t> clone_counts = std::vector<uint32_t>(kHostCount);
  size_t decline_count = 0;
  size_t round_count = 0;
};

// The forks start with one ranking of an idle pool. In each round, one after the other asks for all
// the hosts that it still needs.
Outcome PlaceConcurrentForks(uint32_t fork_count) {
  std::vector<CandidateQueue> queues;
  for (uint32_t seed = 1; seed <= fork_count; ++seed) queues.push_back(MakeQueue(seed));
  std::vector<size_t> missing_counts(fork_count, kCloneCount);
  Outcome outcome;
  for (; std::ranges::max(missing_counts) > 0; ++outcome.round_count) {
    for (size_t index = 0; index < fork_count; ++index) {
      std::vector<Candidate> candidates(missing_counts[index]);
      std::ranges::generate(candidates, [&] { return queues[index].TakeNext(); });
      for (const Candidate& candidate : candidates) {
        uint32_t& clone_count = outcome.clone_counts[candidate.affinity_rank];
        if (clone_count > candidate.clone_count &&
            candidate.prior_decline_count < CandidateQueue::kMaxDeclineCount) {
          queues[index].RecordDecline(candidate, clone_count);
          ++outcome.decline_count;
        } else {
          ++clone_count;
          --missing_counts[index];
        }
      }
    }
  }
  return outcome;
}

TEST(CandidateQueueTest, ForkWithAtMostOneDeclineTakesTheTopOfTheRanking) {
  CandidateQueue queue = MakeQueue(/*seed=*/1);
  queue.RecordDecline(queue.TakeNext(), /*clone_count=*/1);
  for (size_t index = 1; index <= kCloneCount; ++index) {
    EXPECT_EQ(queue.TakeNext().affinity_rank, index);
  }
}

TEST(CandidateQueueTest, ConcurrentForksDivergeInABoundedNumberOfRounds) {
  constexpr uint32_t kForkCount = 10;
  const Outcome outcome = PlaceConcurrentForks(kForkCount);
  EXPECT_EQ(outcome.round_count, CandidateQueue::kMaxDeclineCount + 1);
  // In lockstep, the forks would use one set of kCloneCount hosts for each round.
  const size_t used_count = kHostCount - std::ranges::count(outcome.clone_counts, 0);
  EXPECT_GT(used_count, kForkCount * kCloneCount * 3 / 4);
}

TEST(CandidateQueueTest, TwoConcurrentForksStayNearTheTopOfTheRanking) {
  const Outcome outcome = PlaceConcurrentForks(/*fork_count=*/2);
  EXPECT_EQ(std::ranges::max(outcome.clone_counts), 1);
  EXPECT_THAT(std::span(outcome.clone_counts).first(kCloneCount), testing::Each(1));
  EXPECT_THAT(std::span(outcome.clone_counts).subspan(6 * kCloneCount), testing::Each(0));
}

TEST(CandidateQueueTest, NeverDrawsABusierHostBeforeAnIdleOne) {
  CandidateQueue queue = MakeQueue(/*seed=*/1);
  for (size_t index = 0; index < kHostCount / 2; ++index) queue.RecordDecline(queue.TakeNext(), 1);
  for (size_t index = 0; index < kHostCount / 2; ++index) {
    EXPECT_EQ(queue.TakeNext().clone_count, 0);
  }
}

}  // namespace
}  // namespace flockfork
