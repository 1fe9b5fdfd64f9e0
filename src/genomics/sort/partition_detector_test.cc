#include "genomics/sort/partition_detector.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

TEST(PartitionDetectorTest, ExcludesOnlyTheIsolatedWorkerAndOnlyInTheSecondRound) {
  PartitionDetector detector;
  for (const std::set<uint64_t>& expected_ids : {std::set<uint64_t>(), {2}}) {
    for (const uint64_t other_id : {1, 3, 4}) {
      detector.AddFailure(2, other_id);
      detector.AddFailure(other_id, 2);
    }
    EXPECT_EQ(detector.FinishRound(), expected_ids);
  }
}

TEST(PartitionDetectorTest, KeepsTheOnlyReporter) {
  PartitionDetector detector;
  for (int round_index = 0; round_index < 3; ++round_index) {
    detector.AddFailure(2, 1);
    detector.AddFailure(2, 2);
    EXPECT_FALSE(detector.FinishRound().contains(2));
  }
}

}  // namespace
}  // namespace flockfork
