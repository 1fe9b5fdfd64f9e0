#include "cluster/resources/memory_shares.h"

#include <gtest/gtest.h>

#include <vector>

namespace flockfork {
namespace {

uint64_t ComputeShareMib(std::vector<MemoryDemand> other_clones_mib) {
  for (MemoryDemand& clone : other_clones_mib) clone.used_bytes <<= 20;
  return ComputeMemoryShare(uint64_t{1000} << 20, other_clones_mib) >> 20;
}

TEST(MemorySharesTest, CloneCanUseWhatSmallerOnesLeave) {
  EXPECT_EQ(ComputeShareMib({}), 1000U);
  EXPECT_EQ(ComputeShareMib({{100}, {200}}), 700U);
}

TEST(MemorySharesTest, LargerClonesGiveWayDownToAnEqualShare) {
  EXPECT_EQ(ComputeShareMib({{990}}), 500U);
  EXPECT_EQ(ComputeShareMib({{800}, {100}}), 450U);
  EXPECT_EQ(ComputeShareMib({{400}, {300}, {300}}), 250U);
}

TEST(MemorySharesTest, StatedMemoryNeverGivesWay) {
  EXPECT_EQ(ComputeShareMib({{800, true}, {150}}), 100U);
  EXPECT_EQ(ComputeShareMib({{1100, true}}), kMinMemoryShareBytes >> 20);
}

}  // namespace
}  // namespace flockfork
