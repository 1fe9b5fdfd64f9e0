#include "worker/slot_policy.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

constexpr uint64_t kGibibyte = 1 << 30;

TEST(SlotPolicyTest, SlotsOccupyTheCoresForAnyThreadCount) {
  for (const auto& [thread_count, expected_slot_count] : {std::pair{1, 16}, {4, 4}, {16, 2}}) {
    HostLoad load{.core_count = 16, .available_bytes = 64 * kGibibyte};
    load.has_finished_task = true;
    while (const uint32_t new_count = CountNewSlots(load)) {
      load.slot_count += new_count;
      load.idle_core_count = std::max(16.0 - load.slot_count * thread_count, 0.0);
    }
    EXPECT_EQ(load.slot_count, expected_slot_count);
  }
}

TEST(SlotPolicyTest, IdleTimeAddsNoSlotWithoutTasksOrAboveTheLimit) {
  HostLoad load{.core_count = 4, .idle_core_count = 4, .available_bytes = 64 * kGibibyte};
  load.has_finished_task = true;
  load.slot_count = 5;
  EXPECT_EQ(CountNewSlots(load), 0);
  EXPECT_TRUE(ShouldKeepSlot(load));
  load.busy_task_count = 4;
  EXPECT_FALSE(ShouldKeepSlot(load));
  load.slot_count = 2;
  load.has_waiting_slot = true;
  EXPECT_EQ(CountNewSlots(load), 0);
  EXPECT_TRUE(ShouldKeepSlot(load));
}

TEST(SlotPolicyTest, IdleTimeAddsNoSlotBeforeTheFirstTaskHasFinished) {
  HostLoad load{.core_count = 4, .idle_core_count = 4, .available_bytes = 64 * kGibibyte};
  while (const uint32_t new_count = CountNewSlots(load)) load.slot_count += new_count;
  EXPECT_EQ(load.slot_count, kPermanentSlotCount);
}

TEST(SlotPolicyTest, InsufficientMemoryLeavesOneSlot) {
  HostLoad load{.core_count = 4, .available_bytes = kGibibyte, .peak_process_bytes = kGibibyte};
  load.slot_count = CountNewSlots(load);
  EXPECT_EQ(load.slot_count, 1);
  EXPECT_EQ(CountNewSlots(load), 0);
  EXPECT_TRUE(ShouldKeepSlot(load));
  load.slot_count = 2;
  EXPECT_FALSE(ShouldKeepSlot(load));
}

TEST(SlotPolicyTest, TransfersLeaveTheirSlotsWithinTheLimits) {
  HostLoad load{.core_count = 4, .available_bytes = 64 * kGibibyte, .slot_count = 2};
  while (CanLeaveSlot(load)) ++load.transfer_count;
  EXPECT_EQ(load.transfer_count, 4);
  load.transfer_count = 1;
  load.descriptor_limit = 128;
  EXPECT_FALSE(CanLeaveSlot(load));
  EXPECT_FALSE(CanLeaveSlot({.core_count = 4, .available_bytes = kGibibyte / 2, .slot_count = 1}));
}

TEST(SlotPolicyTest, DescriptorLimitBoundsTheSlotCount) {
  HostLoad load{.core_count = 128,
                .idle_core_count = 128,
                .available_bytes = 512 * kGibibyte,
                .descriptor_limit = 1024,
                .has_finished_task = true};
  while (const uint32_t new_count = CountNewSlots(load)) load.slot_count += new_count;
  EXPECT_EQ(load.slot_count, 31);
}

}  // namespace
}  // namespace flockfork
