#include "checkpoint/files/timer_capture.h"

#include <absl/strings/str_format.h>
#include <gtest/gtest.h>

namespace flockfork {
namespace {

std::string FormatInfo(int tick_count, int remaining_ns, int interval_ns = 0) {
  return absl::StrFormat(
      "clockid: 1\nticks: %d\nsettime flags: 00\nit_value: (0, %d)\nit_interval: (0, %d)\n",
      tick_count, remaining_ns, interval_ns);
}

// Returns the expiration count and the remaining nanoseconds.
std::pair<int, int> DescribeSamples(const std::string& listed_info, const std::string& info) {
  const auto timer = DescribeTimer(listed_info, Clock::now(), [&] { return info; }).value();
  return {timer.expiration_count(), timer.setting().remaining_ns()};
}

TEST(TimerCaptureTest, ExpirationThatIsNotYetCountedFiresOnce) {
  EXPECT_EQ(DescribeSamples(FormatInfo(0, 500), FormatInfo(0, 0)), std::pair(0, 1));
  EXPECT_EQ(DescribeSamples(FormatInfo(0, 500, 700), FormatInfo(0, 0, 700)), std::pair(0, 1));
}

TEST(TimerCaptureTest, CountedExpirationRearmsOnlyAPeriodicTimer) {
  EXPECT_EQ(DescribeSamples(FormatInfo(0, 500), FormatInfo(1, 0)), std::pair(1, 0));
  EXPECT_EQ(DescribeSamples(FormatInfo(0, 0), FormatInfo(1, 0)), std::pair(1, 0));
  EXPECT_EQ(DescribeSamples(FormatInfo(0, 500, 700), FormatInfo(1, 0, 700)), std::pair(1, 700));
}

TEST(TimerCaptureTest, OtherTimersKeepTheirSettings) {
  EXPECT_EQ(DescribeSamples(FormatInfo(0, 0, 700), FormatInfo(0, 0, 700)), std::pair(0, 0));
  EXPECT_EQ(DescribeSamples(FormatInfo(0, 500), FormatInfo(0, 400)), std::pair(0, 400));
}

}  // namespace
}  // namespace flockfork
