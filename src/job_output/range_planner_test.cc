#include "job_output/range_planner.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(RangePlannerTest, NoSamplesGiveOneRange) {
  EXPECT_EQ(SelectSplitters({}), (std::vector<Splitter>{{0, 0}, {UINT64_MAX, 0}}));
}

TEST(RangePlannerTest, FrequentKeysAreSpreadOverRanges) {
  std::vector<Splitter> samples;
  for (uint64_t index = 0; index < 10'000; ++index) {
    for (const SortKey key : {index, SortKey{5000}, UINT64_MAX - 1}) {
      samples.push_back({key, index % 1000});
    }
  }
  const std::vector<Splitter> splitters = SelectSplitters(samples);
  size_t total_count = 0;
  for (size_t index = 0; index + 1 < splitters.size(); ++index) {
    const size_t sample_count = std::ranges::count_if(samples, [&](const Splitter& sample) {
      return sample.key >= splitters[index].GetKeyBound(sample.task_index) &&
             sample.key < splitters[index + 1].GetKeyBound(sample.task_index);
    });
    EXPECT_LT(sample_count, samples.size() / 150);
    total_count += sample_count;
  }
  EXPECT_EQ(total_count, samples.size());
}

}  // namespace
}  // namespace flockfork
