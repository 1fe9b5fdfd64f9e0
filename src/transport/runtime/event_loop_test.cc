// The I/O thread, and the policies that spare it and the workers wake-ups.
#include "transport/runtime/event_loop.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "transport/runtime/wakeup_moderator.h"
#include "transport/runtime/worker_pool.h"

namespace flockfork {
namespace {

TEST(EventLoopTest, UrgentFunctionEndsAPauseAndRunsAfterEarlierOnes) {
  const auto loop = EventLoop::Create("test-loop", [](TimePoint start_time) {
                      return EventLoop::Schedule{.earliest_time = start_time + 1h};
                    }).value();
  std::vector<int> order;
  loop->RunAndWait([&] { order.push_back(1); });
  loop->PostFunction([&] { order.push_back(2); }, /*is_urgent=*/false);
  loop->RunAndWait([&] { order.push_back(3); });
  EXPECT_EQ(order, std::vector({1, 2, 3}));
}

// Ends a turn of `size_bytes` in each of `turn_count` milliseconds. Returns the last interval.
Duration RunTurns(WakeupModerator& moderator, TimePoint& now, size_t size_bytes, int turn_count) {
  Duration interval{};
  for (; turn_count > 0; --turn_count) {
    now += 1ms;
    moderator.RecordBytes(size_bytes);
    interval = moderator.EndTurn(now) - now;
  }
  return interval;
}

TEST(WakeupModeratorTest, SpacesTurnsOnlyDuringASustainedTransfer) {
  WakeupModerator moderator;
  TimePoint now = TimePoint{} + 1h;
  EXPECT_EQ(RunTurns(moderator, now, 125'000, 30), 0ms);
  EXPECT_EQ(RunTurns(moderator, now, 125'000, 60), 1ms);
  EXPECT_LT(RunTurns(moderator, now, 1'250'000, 60), 500us);
  EXPECT_EQ(RunTurns(moderator, now, 4096, 60), 0ms);
}

TEST(WakeupModeratorTest, DoesNotDelaySparseFaultRequests) {
  WakeupModerator moderator;
  TimePoint now = TimePoint{} + 1h;
  const auto run_with_requests = [&](int turns_per_request) {
    Duration interval{};
    for (int request_index = 0; request_index < 100; ++request_index) {
      moderator.RecordFaultRequest();
      interval = RunTurns(moderator, now, 125'000, turns_per_request);
    }
    return interval;
  };
  EXPECT_EQ(run_with_requests(/*turns_per_request=*/5), 0ms);
  EXPECT_EQ(run_with_requests(/*turns_per_request=*/1), 1ms);
}

TEST(WorkerPoolTest, UrgentFunctionRunsWhileAnotherBlocks) {
  std::latch has_started(1);
  std::latch is_released(1);
  std::atomic<int> finished_count = 0;
  {
    WorkerPool workers("test-worker", 2);
    workers.SubmitFunction(
        [&] {
          has_started.count_down();
          is_released.wait();
          ++finished_count;
        },
        /*is_urgent=*/false);
    has_started.wait();
    workers.SubmitFunction(
        [&] {
          is_released.count_down();
          ++finished_count;
        },
        /*is_urgent=*/true);
    is_released.wait();
  }
  EXPECT_EQ(finished_count, 2);
}

}  // namespace
}  // namespace flockfork
