#include "slurm/allocation_monitor.h"

#include <gtest/gtest.h>

#include <atomic>

#include "base/test_support.h"

namespace flockfork {
namespace {

constexpr uid_t kUid = 1000;

class AllocationMonitorTest : public testing::Test {
 protected:
  void StartMonitor(Duration min_query_interval, Duration outage_timeout = 1h) {
    const auto find_job = [this](uid_t, const std::string&) -> absl::StatusOr<std::string> {
      is_blocked_.wait(true);
      ++query_count_;
      if (const absl::Status status(code_, ""); !status.ok()) return status;
      return "7";
    };
    monitor_ = std::make_unique<AllocationMonitor>(AllocationMonitor::Options{
        .find_job = find_job,
        .list_clone_owners =
            [this] {
              ++step_count_;
              return has_clones_ ? std::set{kUid} : std::set<uid_t>();
            },
        .kill_clones = [this](uid_t, const absl::Status&) { has_clones_ = false; },
        .get_poll_interval = [] { return 1ms; },
        .outage_timeout = outage_timeout,
        .min_query_interval = min_query_interval});
    ASSERT_TRUE(CheckAllocation().ok());
  }

  absl::Status CheckAllocation() { return monitor_->CheckAllocation(kUid, GetTestDeadline()); }

  std::atomic<absl::StatusCode> code_ = absl::StatusCode::kOk;
  std::atomic<bool> is_blocked_ = false;
  std::atomic<bool> has_clones_ = false;
  std::atomic<int> query_count_ = 0;
  std::atomic<int> step_count_ = 0;
  std::unique_ptr<AllocationMonitor> monitor_;
};

TEST_F(AllocationMonitorTest, AdmissionsShareOneQuery) {
  StartMonitor(/*min_query_interval=*/1h);
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(CheckAllocation().ok());
  EXPECT_EQ(query_count_, 1);
}

TEST_F(AllocationMonitorTest, PollsOnlyWhileTheUserHasClones) {
  StartMonitor(/*min_query_interval=*/1ms);
  ASSERT_TRUE(WaitUntil([&] { return step_count_ > 20; }));
  EXPECT_EQ(query_count_, 1);
  code_ = absl::StatusCode::kPermissionDenied;
  has_clones_ = true;
  EXPECT_TRUE(WaitUntil([&] { return !has_clones_; }));
  EXPECT_TRUE(absl::IsPermissionDenied(CheckAllocation()));
  code_ = absl::StatusCode::kOk;
  EXPECT_TRUE(CheckAllocation().ok());
}

TEST_F(AllocationMonitorTest, OutageRefusesNewClonesAndKeepsRunningOnes) {
  StartMonitor(/*min_query_interval=*/1ms);
  code_ = absl::StatusCode::kFailedPrecondition;
  has_clones_ = true;
  ASSERT_TRUE(WaitUntil([&] { return query_count_ > 20; }));
  EXPECT_FALSE(CheckAllocation().ok());
  EXPECT_TRUE(has_clones_);
}

TEST_F(AllocationMonitorTest, OutageKillsClonesAfterItsTimeout) {
  StartMonitor(/*min_query_interval=*/1ms, /*outage_timeout=*/20ms);
  code_ = absl::StatusCode::kFailedPrecondition;
  has_clones_ = true;
  EXPECT_TRUE(WaitUntil([&] { return !has_clones_; }));
}

TEST_F(AllocationMonitorTest, BlockedQueryRefusesAtTheDeadline) {
  StartMonitor(/*min_query_interval=*/1ms);
  is_blocked_ = true;
  EXPECT_TRUE(WaitUntil([&] { return !monitor_->CheckAllocation(kUid, Clock::now() + 5ms).ok(); }));
  is_blocked_ = false;
  is_blocked_.notify_all();
}

TEST_F(AllocationMonitorTest, DenialAfterTheStartOfAForkRefusesItWithoutAWait) {
  StartMonitor(/*min_query_interval=*/1ms);
  const TimePoint start_time = Clock::now();
  code_ = absl::StatusCode::kPermissionDenied;
  ASSERT_TRUE(WaitUntil([&] { return !CheckAllocation().ok(); }));
  is_blocked_ = true;
  EXPECT_TRUE(
      absl::IsPermissionDenied(monitor_->CheckAllocation(kUid, GetTestDeadline(), start_time)));
  code_ = absl::StatusCode::kOk;
  is_blocked_ = false;
  is_blocked_.notify_all();
  EXPECT_TRUE(monitor_->CheckAllocation(kUid, GetTestDeadline(), Clock::now()).ok());
}

TEST_F(AllocationMonitorTest, SlowAnswerAdmitsALaterCallWithAShortDeadline) {
  AllocationMonitor monitor({.find_job =
                                 [](uid_t, const std::string&) {
                                   std::this_thread::sleep_for(200ms);
                                   return std::string("7");
                                 },
                             .list_clone_owners = [] { return std::set<uid_t>(); },
                             .get_poll_interval = [] { return 1h; },
                             .min_query_interval = 1ms});
  EXPECT_TRUE(WaitUntil([&] { return monitor.CheckAllocation(kUid, Clock::now()).ok(); }));
}

TEST(SlurmPollIntervalTest, GrowsWithThePool) {
  EXPECT_LE(ComputeSlurmPollInterval(/*host_count=*/4), 2500ms);
  EXPECT_GE(ComputeSlurmPollInterval(/*host_count=*/1000), 30s);
}

}  // namespace
}  // namespace flockfork
