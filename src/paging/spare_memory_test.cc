#include "paging/spare_memory.h"

#include <gtest/gtest.h>

#include "paging/testing/test_host.h"

namespace flockfork {
namespace {

bool WaitForSize(const SpareMemory& memory, uint64_t huge_page_count) {
  return WaitUntil([&] { return memory.GetSizeBytes() == huge_page_count * kHugePageSize; });
}

TEST(SpareMemoryTest, FreesOneHugePageForEachTwoMebibytesOfRequests) {
  SpareMemory memory(/*limit_bytes=*/UINT64_MAX, /*lifetime=*/1h);
  memory.Retain(4 * kHugePageSize);
  ASSERT_TRUE(WaitForSize(memory, 4));
  for (uint64_t index = 0; index < kPagesPerHugePage; ++index) memory.Release(kPageSize);
  EXPECT_EQ(memory.GetSizeBytes(), 3 * kHugePageSize);
  memory.Release(100 * kHugePageSize);
  EXPECT_EQ(memory.GetSizeBytes(), 0);
}

TEST(SpareMemoryTest, StaysWithinItsLimitAndExpires) {
  SpareMemory memory(/*limit_bytes=*/2 * kHugePageSize, /*lifetime=*/50ms);
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(WaitUntil([&] {
      memory.Retain(100 * kHugePageSize);
      return memory.GetSizeBytes() >= 2 * kHugePageSize;
    }));
    EXPECT_LE(memory.GetSizeBytes(), 2 * kHugePageSize);
    EXPECT_TRUE(WaitForSize(memory, 0));
  }
}

TEST(SpareMemoryTest, PassesTheMemoryOfAnEndedCloneToTheNext) {
  constexpr uint64_t kImageBytes = 4 * kHugePageSize;
  TestHost host({.spare_limit_bytes = UINT64_MAX});
  TestFork first_fork(host, std::make_shared<TestImage>(kImageBytes / kPageSize));
  const auto attach_and_collapse = [&](TestFork& fork, uint64_t total_block_count) {
    fork.AttachClone([] {});
    fork.GetSession().SendPages({0, kImageBytes / kPageSize});
    return WaitUntil([&] { return host.GetCounters().collapsed_blocks == total_block_count; });
  };
  ASSERT_TRUE(attach_and_collapse(first_fork, 4));
  first_fork.DetachClone();
  ASSERT_TRUE(WaitUntil([&] { return host.GetPager().GetSpareBytes() == kImageBytes; }));

  TestFork second_fork(host, std::make_shared<TestImage>(kImageBytes / kPageSize));
  ASSERT_TRUE(attach_and_collapse(second_fork, 8));
  EXPECT_EQ(host.GetPager().GetSpareBytes(), 0);
}

}  // namespace
}  // namespace flockfork
