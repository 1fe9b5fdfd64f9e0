#include "job_output/range_planner.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <random>

#include "base/unique_fd.h"
#include "genomics/alignments/run_codec.h"

namespace flockfork {
namespace {

TEST(RangePlannerTest, NoSamplesGiveOneRange) {
  EXPECT_EQ(SelectSplitters({}), (std::vector<Splitter>{{0, 0}, {UINT64_MAX, 0}}));
}

// Returns the number of samples in each range.
std::vector<size_t> CountSamples(const std::vector<Splitter>& samples,
                                 const std::vector<Splitter>& splitters) {
  std::vector<size_t> counts(splitters.size() - 1);
  for (const Splitter& sample : samples) {
    const size_t index = FindRange(splitters, sample);
    EXPECT_GE(sample.key, splitters[index].GetKeyBound(sample.task_index));
    EXPECT_LT(sample.key, splitters[index + 1].GetKeyBound(sample.task_index));
    ++counts[index];
  }
  return counts;
}

// Two thirds of the samples have one of two keys.
std::vector<size_t> CountSamplesWithFrequentKeys(uint64_t key_count) {
  std::vector<Splitter> samples;
  for (uint64_t index = 0; index < key_count; ++index) {
    for (const SortKey key : {index, SortKey{5000}, UINT64_MAX - 1}) {
      samples.push_back({key, index % 5000});
    }
  }
  const std::vector<Splitter> splitters = SelectSplitters(samples);
  EXPECT_EQ(std::ranges::adjacent_find(splitters, std::greater_equal()), splitters.end());
  return CountSamples(samples, splitters);
}

TEST(RangePlannerTest, FrequentKeysAreSpreadOverRanges) {
  EXPECT_LT(std::ranges::max(CountSamplesWithFrequentKeys(10'000)), 200);
}

TEST(RangePlannerTest, AlignedRangesHaveBoundedSizes) {
  const std::vector<size_t> counts = CountSamplesWithFrequentKeys(100'000);
  EXPECT_LE(std::ranges::max(counts) * kSampleIntervalBytes, 150 << 20);
  EXPECT_GE(std::ranges::min(counts) * kSampleIntervalBytes, 40 << 20);
}

TEST(RangePlannerTest, FewBlocksOfARunOverlapTwoRangesOfAGenome) {
  constexpr size_t kRecordBytes = 380;
  constexpr size_t kRunRecordCount = 80'000;
  constexpr size_t kRunCount = 10'000;
  std::mt19937_64 random(1);
  const auto draw_key = [&random] {
    const SortKey reference_id = random() % 24;
    return reference_id << 33 | random() % 250'000'000;
  };
  std::vector<Splitter> samples(kRunCount * kRunRecordCount * kRecordBytes / kSampleIntervalBytes);
  for (Splitter& sample : samples) sample.key = draw_key();
  const std::vector<Splitter> splitters = SelectSplitters(samples);

  std::vector<SortKey> keys(kRunRecordCount);
  std::ranges::generate(keys, draw_key);
  std::ranges::sort(keys);
  proto::RunSummary summary;
  RunBuilder builder({.block_bytes = 12 << 10}, summary);
  for (const SortKey key : keys) builder.AddEntry(key, std::string(kRecordBytes, 'x'));
  const UniqueFd file(memfd_create("run", MFD_CLOEXEC));
  uint64_t file_bytes = 0;
  ASSERT_TRUE(builder.WriteRun(file.Get(), file_bytes).ok());

  const size_t block_count = summary.runs(0).block_count();
  size_t fetch_count = 0;
  for (size_t index = 0; index < block_count; ++index) {
    const RunBlock block = ReadValueAt<RunBlock>(file.Get(), index * sizeof(RunBlock)).value();
    fetch_count +=
        FindRange(splitters, {block.last_key}) - FindRange(splitters, {block.first_key}) + 1;
  }
  EXPECT_LT(fetch_count, block_count * 105 / 100);
  EXPECT_LT(block_count, kRunRecordCount * kRecordBytes / (6 << 10));
}

}  // namespace
}  // namespace flockfork
