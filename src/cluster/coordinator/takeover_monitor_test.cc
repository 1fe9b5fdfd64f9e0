#include "cluster/coordinator/takeover_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/coordinator/testing/fake_coordinator_io.h"

namespace flockfork {
namespace {

constexpr int kStandbyIndex = 3;

class TakeoverMonitorTest : public testing::Test {
 protected:
  TakeoverMonitorTest() { *io_.ChangeRecord().add_memory_servers() = MakeTestHost(kStandbyIndex); }

  void AdvanceTime(Duration duration) {
    io_.AdvanceTime(duration, std::bind_front(&TakeoverMonitor::Poll, &*monitor_));
  }

  void ExpectTakeoverAfter(Duration delay) {
    const uint64_t epoch = GetEpoch();
    AdvanceTime(delay - 1ms);
    EXPECT_EQ(GetEpoch(), epoch);
    AdvanceTime(kCoordinatorPollInterval);
    EXPECT_EQ(GetEpoch(), epoch + 1);
  }

  uint64_t GetEpoch() const { return io_.state.record.epoch(); }

  FakeCoordinatorIo io_;
  std::optional<TakeoverMonitor> monitor_{std::in_place, MakeTestHost(kStandbyIndex), io_};
};

TEST_F(TakeoverMonitorTest, CoordinatorReplacesItsOwnExpiredKeyAtOnce) {
  monitor_.emplace(MakeTestHost(0), io_);
  io_.state.has_coordinator = false;
  AdvanceTime(0s);
  EXPECT_EQ(GetEpoch(), 2);
}

TEST_F(TakeoverMonitorTest, MemoryServerReplacesAMissingKeyAfter100Milliseconds) {
  AdvanceTime(1min);
  io_.state.has_coordinator = false;
  ExpectTakeoverAfter(100ms);
  EXPECT_EQ(GetEpoch(), 2);
  EXPECT_EQ(io_.state.record.coordinator().name(), "host3");
}

TEST_F(TakeoverMonitorTest, CloneHostIsIdleUntilTheKeyIsMissing) {
  monitor_.emplace(MakeTestHost(1), io_);
  EXPECT_EQ(monitor_->Poll(io_.state, io_.now), TimePoint::max());
  EXPECT_THAT(io_.started_operations, testing::IsEmpty());
  io_.state.has_coordinator = false;
  ExpectTakeoverAfter(1001ms);
}

TEST_F(TakeoverMonitorTest, FailedWriteIsRepeatedWithADelay) {
  io_.state.has_coordinator = false;
  io_.operation_errors["write record"] = absl::FailedPreconditionError("the lease has expired");
  AdvanceTime(1s);
  EXPECT_EQ(io_.CountOperations("write record"), 5);
}

TEST_F(TakeoverMonitorTest, MemoryServerPreemptsAnUnreachableCoordinatorAndReportsItsPings) {
  io_.blocked_operations = {"ping host0", "ping host1", "write record"};
  const TimePoint first_ping_time = io_.now + 600ms;
  AdvanceTime(1499ms);
  EXPECT_EQ(io_.CountOperations("write record"), 0);
  AdvanceTime(kCoordinatorPollInterval);
  EXPECT_EQ(io_.CountOperations("write record"), 1);
  EXPECT_THAT(monitor_->StopMonitoring(),
              testing::ElementsAre(testing::Pair("host1", first_ping_time)));
}

TEST_F(TakeoverMonitorTest, MemoryServerThatReachesNoCloneHostDoesNotPreempt) {
  io_.blocked_operations = {"ping host0", "ping host1", "ping host2"};
  AdvanceTime(0s);
  io_.now += 5s;  // After this stall, the first pings of the clones' hosts are not yet overdue.
  AdvanceTime(1min);
  EXPECT_EQ(GetEpoch(), 1);
}

TEST_F(TakeoverMonitorTest, OnlySuccessfulPreemptionsAre30SecondsApart) {
  io_.blocked_operations = {"ping host0"};
  io_.operation_errors["write record"] = absl::UnavailableError("no quorum");
  AdvanceTime(2s);
  io_.operation_errors.clear();
  AdvanceTime(200ms);
  ASSERT_EQ(GetEpoch(), 2);
  monitor_->StopMonitoring();
  *io_.ChangeRecord().mutable_coordinator() = MakeTestHost(0);
  io_.state.record.set_epoch(3);
  ExpectTakeoverAfter(30s);
}

}  // namespace
}  // namespace flockfork
