#include "worker/sort/send_scheduler.h"

#include <atomic>
#include <latch>
#include <thread>

#include "base/test_support.h"

namespace flockfork {
namespace {

// The variables are static because the scheduler's threads can outlive a test.
TEST(SendSchedulerTest, ThreadCountIsIndependentOfTheCloneCount) {
  constexpr uint32_t kCloneCount = 200;
  static auto* const scheduler = new SendScheduler(/*stall_timeout=*/1h);
  static std::latch remaining_sends(ptrdiff_t{2} * kCloneCount);
  static std::atomic<size_t> running_count = 0;
  for (uint32_t clone_id = 1; clone_id <= kCloneCount; ++clone_id) {
    scheduler->AddTransfer(clone_id, /*is_urgent=*/false, [send_count = 0]() mutable {
      EXPECT_LE(++running_count, SendScheduler::kMaxThreadCount);
      std::this_thread::sleep_for(2ms);
      --running_count;
      remaining_sends.count_down();
      return ++send_count < 2;
    });
  }
  remaining_sends.wait();
}

TEST(SendSchedulerTest, HungDestinationsBlockNoOther) {
  constexpr uint32_t kHungCloneCount = 2 * SendScheduler::kMaxThreadCount;
  static auto* const scheduler = new SendScheduler(/*stall_timeout=*/1ms);
  static std::latch healthy_send(1);
  static std::latch remaining_sends(kHungCloneCount);
  for (uint32_t clone_id = 1; clone_id <= kHungCloneCount; ++clone_id) {
    scheduler->AddTransfer(clone_id, /*is_urgent=*/false, [] {
      healthy_send.wait();
      remaining_sends.count_down();
      return false;
    });
  }
  scheduler->AddTransfer(kHungCloneCount + 1, /*is_urgent=*/false, [] {
    healthy_send.count_down();
    return false;
  });
  remaining_sends.wait();
}

}  // namespace
}  // namespace flockfork
