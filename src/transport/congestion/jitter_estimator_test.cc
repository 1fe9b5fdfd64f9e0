#include "transport/congestion/jitter_estimator.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

constexpr Duration kInterval = 20ms;

TEST(JitterEstimatorTest, QueueThatTheStreamDrainsIsNoJitter) {
  JitterEstimator estimator;
  for (const Duration delay : {12ms, 8ms, 4ms, 0ms}) {
    estimator.AddSample(delay, /*idle_share=*/0.25, kInterval);
  }
  EXPECT_EQ(estimator.GetJitter(), 0ms);
}

TEST(JitterEstimatorTest, DelayThatFallsAtTheFullRateIsJitterUntilItStops) {
  JitterEstimator estimator;
  for (int index = 0; index < 10; ++index) {
    estimator.AddSample(index % 2 == 0 ? 10ms : 0ms, /*idle_share=*/0, kInterval);
  }
  EXPECT_GT(estimator.GetJitter(), 9ms);
  estimator.AddSample(0ms, /*idle_share=*/0, /*interval=*/5s);
  EXPECT_LT(estimator.GetJitter(), 1ms);
}

}  // namespace
}  // namespace flockfork
