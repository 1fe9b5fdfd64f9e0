#include "cluster/resources/admission.h"

#include <gmock/gmock.h>

#include <future>
#include <optional>

namespace flockfork {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

class AdmissionTest : public testing::Test {
 protected:
  uint64_t reported_bytes_ = 0;
  uint64_t obtainable_bytes_ = 9 * kGibibyte;
  Admission admission_{{.memory_bytes = 8 * kGibibyte, .clone_count = 2, .fork_count = 3},
                       [this](uint64_t total_bytes) { reported_bytes_ = total_bytes; },
                       [this] { return obtainable_bytes_; }};
};

TEST_F(AdmissionTest, RefusalNamesTheResourceAndChangesNothing) {
  Admission::Allocation first(admission_);
  Admission::Allocation second(admission_);
  ASSERT_TRUE(first.Resize({5 * kGibibyte, 2, 3}).ok());
  EXPECT_EQ(second.Resize({4 * kGibibyte, 0, 0}).message(),
            "short of memory: 4096 MiB needed, 3072 MiB free");
  EXPECT_EQ(second.Resize({0, 1, 0}).message(), "short of cores: max_clone_count=2 is reached");
  EXPECT_EQ(second.Resize({0, 0, 1}).message(),
            "short of link capacity: max_fork_count=3 is reached");
  EXPECT_THAT(admission_.GetUsage(), testing::FieldsAre(5 * kGibibyte, 2, 3, 0, 0, 0, 0));
}

TEST(AdmissionEvictionTest, DestructionOfAnEmptyAllocationDoesNotWait) {
  std::optional<Admission::Allocation> empty_allocation;
  std::future<void> destruction;
  const auto evict_images = [&](uint64_t total_bytes) {
    if (total_bytes == 0) return;
    destruction = std::async(std::launch::async, [&] { empty_allocation.reset(); });
    EXPECT_EQ(destruction.wait_for(30s), std::future_status::ready);
  };
  Admission admission({.memory_bytes = kGibibyte}, evict_images, [] { return kGibibyte; });
  empty_allocation.emplace(admission);
  Admission::Allocation(admission).ForceResize({.memory_bytes = 1});
  destruction.get();
}

TEST_F(AdmissionTest, MemoryOfOtherProcessesIsNeitherPromisedNorLeftToTheCache) {
  Admission::Allocation allocation(admission_);
  obtainable_bytes_ = 3 * kGibibyte;
  EXPECT_EQ(allocation.Resize({4 * kGibibyte, 1, 1}).message(),
            "short of memory: 4096 MiB needed, 3072 MiB free");
  ASSERT_TRUE(allocation.Resize({2 * kGibibyte, 1, 1}).ok());
  EXPECT_EQ(reported_bytes_, 7 * kGibibyte);

  obtainable_bytes_ = 6 * kGibibyte;
  ASSERT_TRUE(allocation.Resize({4 * kGibibyte, 1, 1}).ok());
  EXPECT_EQ(reported_bytes_, 4 * kGibibyte);
}

TEST_F(AdmissionTest, UnreservedMemoryOfRunningClonesIsNotPromised) {
  Admission admission(
      {.memory_bytes = 4 * kGibibyte}, [](uint64_t) {}, [] { return 64 * kGibibyte; },
      [] { return 3 * kGibibyte; });
  Admission::Allocation allocation(admission);
  EXPECT_EQ(allocation.Resize({2 * kGibibyte}).message(),
            "short of memory: 2048 MiB needed, 1024 MiB free");
}

TEST_F(AdmissionTest, StandbysOfSeveralParentsLeaveRoomForAClone) {
  const CloneDemand demand{.image_bytes = 3 * kGibibyte};
  const Resources standby = ComputeForkResources(demand, /*clone_count=*/0);
  Admission::Allocation first(admission_);
  Admission::Allocation same_parent(admission_);
  Admission::Allocation other_parent(admission_);
  Admission::Allocation clone(admission_);
  ASSERT_TRUE(first.Resize(standby, {.parent_key = 1}).ok());
  EXPECT_TRUE(same_parent.Resize(standby, {.parent_key = 1}).ok());
  EXPECT_TRUE(absl::IsResourceExhausted(other_parent.Resize(standby, {.parent_key = 2})));
  EXPECT_TRUE(clone.Resize(ComputeForkResources(demand, 1), {.parent_key = 3}).ok());

  first.ForceResize({});
  same_parent.ForceResize({});
  EXPECT_TRUE(other_parent.Resize(standby, {.parent_key = 2}).ok());
}

TEST_F(AdmissionTest, NewStandbysLeaveRoomForARefusedClone) {
  const Resources standby = ComputeForkResources({.image_bytes = 2 * kGibibyte}, /*clone_count=*/0);
  const Resources large_clone = ComputeForkResources({.memory_bytes = 7 * kGibibyte}, 1);
  Admission::Allocation allocation(admission_);
  Admission::Allocation clone(admission_);
  ASSERT_TRUE(allocation.Resize(standby).ok());
  ASSERT_FALSE(clone.Resize(large_clone).ok());
  allocation.ForceResize({});
  EXPECT_FALSE(allocation.Resize(standby).ok());
  EXPECT_TRUE(allocation.Resize(ComputeForkResources({.image_bytes = 1 << 20}, 0)).ok());
  EXPECT_TRUE(clone.Resize(large_clone).ok());
}

TEST_F(AdmissionTest, ShrinkingAndDestructionReturnCapacity) {
  {
    Admission::Allocation allocation(admission_);
    ASSERT_TRUE(allocation.Resize({8 * kGibibyte, 1, 1}).ok());
    ASSERT_TRUE(allocation.Resize({3 * kGibibyte, 0, 1}).ok());
    EXPECT_EQ(reported_bytes_, 3 * kGibibyte);
  }
  EXPECT_EQ(reported_bytes_, 0U);
  EXPECT_THAT(admission_.GetUsage(), testing::FieldsAre(0, 0, 0, 0, 0, 0, 0));
}

}  // namespace
}  // namespace flockfork
