#include "paging/fault/pending_faults.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace flockfork {
namespace {

constexpr TimePoint kStart{1h};

class PendingFaultsTest : public testing::Test {
 protected:
  PagingCounters counters_;
  PendingFaults faults_{counters_};
};

TEST_F(PendingFaultsTest, OverlappingFaultsStallOnce) {
  faults_.Add(0, kStart);
  faults_.Add(kPageSize, kStart + 1ms);
  faults_.Complete({0, kPageSize}, kStart + 2ms);
  faults_.Complete({0, 2 * kPageSize}, kStart + 5ms);
  EXPECT_EQ(faults_.GetStallTime(kStart + 1s), 5ms);
  EXPECT_EQ(counters_.fault_latency.sum_us, 6000);
}

TEST_F(PendingFaultsTest, DropsAFaultThatIsNotRaisedAgain) {
  faults_.Add(0, kStart);
  faults_.Add(kPageSize, kStart);
  EXPECT_THAT(faults_.PrepareRetry(kStart + 50ms, 50ms).addresses,
              testing::ElementsAre(0, kPageSize));
  faults_.Add(kPageSize, kStart + 51ms);
  EXPECT_THAT(faults_.PrepareRetry(kStart + 2s, 50ms).addresses, testing::ElementsAre(kPageSize));
  EXPECT_FALSE(faults_.Contains(0));
  EXPECT_EQ(faults_.GetFaultCount(), 2);
}

TEST_F(PendingFaultsTest, PauseOfTheHostCountsAsOneSecond) {
  faults_.Add(0, kStart);
  EXPECT_EQ(faults_.PrepareRetry(kStart + 10min, 50ms).longest_wait, 1s);
}

}  // namespace
}  // namespace flockfork
