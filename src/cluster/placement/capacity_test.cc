#include "cluster/placement/capacity.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;
constexpr Resources kCapacity{
    .memory_bytes = 7 * kGibibyte, .clone_count = 6, .fork_count = 16, .core_count = 4};

// Adds clones until the host is full, and returns their number.
int FillHost(const CloneDemand& demand, HostUsage usage = {}) {
  int clone_count = 0;
  for (; CanHoldClone(kCapacity, usage, demand); ++clone_count) usage.AddClone(demand);
  return clone_count;
}

TEST(CapacityTest, CoresAreOversubscribedOnlyWhileNoCloneStatesThem) {
  EXPECT_EQ(FillHost({}), 6);
  EXPECT_EQ(FillHost({.core_count = 2}), 2);
  HostUsage unstated_usage;
  unstated_usage.AddClone({});
  EXPECT_EQ(FillHost({.core_count = 2}, unstated_usage), 1);
  HostUsage excessive_usage = unstated_usage;
  excessive_usage.AddClone({.core_count = 4});
  EXPECT_EQ(
      CheckCapacity(kCapacity, unstated_usage.GetTotal(), excessive_usage.GetTotal()).message(),
      "short of cores: 4 needed, 3 of core_count=4 free");
  HostUsage stated_usage;
  stated_usage.AddClone({.core_count = 3});
  EXPECT_EQ(FillHost({}, stated_usage), 1);
}

TEST(CapacityTest, ExtremeDemandsDoNotOverflow) {
  HostUsage usage;
  usage.AddClone({});
  EXPECT_EQ(FillHost({.core_count = UINT32_MAX}, usage), 0);
  EXPECT_EQ(FillHost({.memory_bytes = UINT64_MAX}, usage), 0);
}

TEST(CapacityTest, ForksOfOneParentCountTheImageOnceAndTheirMemoryEach) {
  CloneDemand demand{.memory_bytes = kGibibyte, .image_bytes = 3 * kGibibyte};
  EXPECT_EQ(FillHost(demand), 1);
  demand.parent_key = 1;
  EXPECT_EQ(FillHost(demand), 3);
  HostUsage usage;
  usage.AddClone(demand);
  demand.parent_key = 2;
  EXPECT_EQ(FillHost(demand, usage), 0);
}

TEST(CapacityTest, OpenImagesCountOnceForEachFile) {
  const Resources image{.memory_bytes = 1600, .image_bytes = 1600};
  HostUsage usage;
  for (const uint64_t file_number : {0, 1, 2, 2}) usage.AddResources(image, {1, file_number});
  EXPECT_EQ(usage.GetTotal().memory_bytes, 2 * 1600 + 2 * 100);
  usage.RemoveResources(image, {1, 2});
  EXPECT_EQ(usage.GetTotal().memory_bytes, 2 * 1600 + 100);
  for (const uint64_t file_number : {1, 2}) usage.RemoveResources(image, {1, file_number});
  EXPECT_EQ(usage.GetTotal().memory_bytes, 1600);
}

}  // namespace
}  // namespace flockfork
