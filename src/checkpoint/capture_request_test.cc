#include "checkpoint/capture_request.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(StepDeadlineTest, OnlyAStepThatBeginsNearTheDeadlineOutlastsIt) {
  const TimePoint now = Clock::now();
  EXPECT_EQ(GetStepDeadline(now + 1h), now + 1h);
  EXPECT_GE(GetStepDeadline(now + kCaptureStepGrace / 2), now + kCaptureStepGrace);
  EXPECT_EQ(GetStepDeadline(now - 1h), now - 1h + kCaptureStepGrace);
}

}  // namespace
}  // namespace flockfork
