#include "cluster/resources/usage_sampling.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "system/thread_cpu_time.h"

namespace flockfork {
namespace {

constexpr Duration kMeasurementDuration = 30ms;

Duration GetIntervalAfter(const std::function<void()>& measure) {
  std::vector<Duration> intervals;
  const auto wait_for_exit = [&](Duration interval) {
    intervals.push_back(interval);
    return intervals.size() == 2;
  };
  SampleUntilExit(wait_for_exit, measure);
  return intervals.back();
}

TEST(UsageSamplingTest, BlockedMeasurementDoesNotPostponeTheNext) {
  EXPECT_LT(GetIntervalAfter([] { std::this_thread::sleep_for(kMeasurementDuration); }),
            kMaxSampleInterval);
}

TEST(UsageSamplingTest, ExpensiveMeasurementPostponesTheNext) {
  const auto use_cpu_time = [] {
    const Duration end_time = GetThreadCpuTime() + kMeasurementDuration;
    while (GetThreadCpuTime() < end_time) {
    }
  };
  EXPECT_EQ(GetIntervalAfter(use_cpu_time), kMaxSampleInterval);
}

}  // namespace
}  // namespace flockfork
