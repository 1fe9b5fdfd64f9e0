#include "job_service/records/job_rules.h"

#include <gmock/gmock.h>

#include "base/test_support.h"

namespace flockfork {
namespace {

using proto::JobSummary;
using ::testing::HasSubstr;

class JobRulesTest : public ::testing::Test {
 protected:
  JobRulesTest() {
    job_.record.mutable_summary()->set_job_id("j0000000000000000001-0");
    job_.record.set_process_credentials("credentials");
  }

  void FailControllers() {
    for (uint32_t count = 0; count < kMaxControllerAttempts; ++count) {
      ASSERT_OK(ClaimJob(job_, "host1"));
      proto::JobUpdate update = MakeInitialUpdate(job_.record);
      update.set_requests_retry(true);
      update.set_failure_reason("Input/output error");
      ASSERT_OK(ApplyJobUpdate(job_, job_.record.epoch(), update, /*now_unix_us=*/1));
    }
  }

  // Returns the time from the end of the previous controller to the end of this one.
  Duration EndEpoch(proto::JobUpdate::RetryCause cause, Duration duration = 1s,
                    uint64_t written_task_count = 0) {
    job_.record.mutable_summary()->set_is_detached(true);
    const Duration delay = GetRetryDelay(job_.record);
    EXPECT_OK(ClaimJob(job_, "host1"));
    proto::JobUpdate update = MakeInitialUpdate(job_.record);
    update.set_requests_retry(true);
    update.set_retry_cause(cause);
    update.set_epoch_ms(duration / 1ms);
    update.set_written_task_count(written_task_count);
    update.set_failure_reason("Connection refused");
    EXPECT_OK(ApplyJobUpdate(job_, job_.record.epoch(), update, /*now_unix_us=*/1));
    return delay + duration;
  }

  void RequestEnd(JobSummary::State state) { RequestJobEnd(job_, state, "", /*now_unix_us=*/1); }
  JobSummary::State GetState() const { return job_.record.summary().state(); }

  StoredJob job_;
};

TEST_F(JobRulesTest, ErrorsFailAJobAfterTheRetryTimeout) {
  Duration elapsed{};
  while (!job_.record.has_ending_state()) elapsed += EndEpoch(proto::JobUpdate::ERROR);
  EXPECT_GE(elapsed, 10min);
  EXPECT_LT(elapsed, 10min + 20s);
  EXPECT_EQ(job_.record.ending_state(), JobSummary::FAILED);
  EXPECT_THAT(job_.record.summary().failure_reason(), HasSubstr("Connection refused"));
  EXPECT_EQ(GetRetryDelay(job_.record), 0s);
}

TEST_F(JobRulesTest, LongEpochsStillGetSeveralAttempts) {
  for (int count = 0; count < 4; ++count) EndEpoch(proto::JobUpdate::ERROR, 5h);
  EXPECT_FALSE(job_.record.has_ending_state());
}

TEST_F(JobRulesTest, OnlyNewProgressRestartsTheRetryTimeout) {
  for (int count = 0; count < 100; ++count) EndEpoch(proto::JobUpdate::ERROR, 1min, count / 5);
  ASSERT_FALSE(job_.record.has_ending_state());
  for (int count = 0; count < 10 && !job_.record.has_ending_state(); ++count) {
    EndEpoch(proto::JobUpdate::ERROR, 1min, /*written_task_count=*/19);
  }
  EXPECT_TRUE(job_.record.has_ending_state());
}

TEST_F(JobRulesTest, FaultOfThePoolUsesNoAttemptButCrashesDo) {
  for (int count = 0; count < 1000; ++count) EndEpoch(proto::JobUpdate::POOL_FAULT);
  EXPECT_THAT(job_.record.wait_reason(), HasSubstr("Connection refused"));
  EXPECT_EQ(job_.record.failed_host_names_size(), 1);
  EndEpoch(proto::JobUpdate::ERROR);
  for (uint32_t count = 0; count < kMaxControllerAttempts; ++count) {
    ASSERT_FALSE(job_.record.has_ending_state());
    EndEpoch(proto::JobUpdate::CRASH);
  }
  EXPECT_TRUE(job_.record.has_ending_state());
}

TEST_F(JobRulesTest, JobWhoseOwnWritesStallEachHostGetsTheTimeForThem) {
  for (int count = 0; count < 5; ++count) {
    EndEpoch(proto::JobUpdate::STALL, GetStallTimeout(job_.record));
  }
  EXPECT_GT(GetStallTimeout(job_.record), 1h);
  EXPECT_FALSE(job_.record.has_ending_state());
}

TEST_F(JobRulesTest, FailedFenceOfCommitLeavesOutcomeUnknown) {
  job_.record.mutable_summary()->set_is_detached(true);
  job_.record.set_epoch(1);
  job_.record.mutable_artifacts()->set_is_committing(true);
  RequestEnd(JobSummary::KILLED);
  FailControllers();
  EXPECT_EQ(GetState(), JobSummary::UNKNOWN);
  EXPECT_THAT(job_.record.fence_error(), HasSubstr("Input/output error"));
}

TEST_F(JobRulesTest, FailedCleanupBeforeCommitIsReported) {
  job_.record.mutable_summary()->set_is_detached(true);
  job_.record.set_epoch(1);
  RequestEnd(JobSummary::KILLED);
  FailControllers();
  EXPECT_EQ(GetState(), JobSummary::KILLED);
  EXPECT_THAT(job_.record.fence_error(), HasSubstr("partial output can remain"));
}

TEST_F(JobRulesTest, FailingCleanupOfLostSubmitterEnds) {
  RequestEnd(JobSummary::UNKNOWN);
  FailControllers();
  EXPECT_EQ(GetState(), JobSummary::UNKNOWN);
}

TEST_F(JobRulesTest, LostConfinedSubmitterIsKilledOnlyWithoutCommitPermit) {
  job_.record.clear_process_credentials();
  const StoredJob running_job = job_;
  for (const bool may_commit : {false, true}) {
    job_ = running_job;
    job_.record.mutable_artifacts()->set_may_commit(may_commit);
    RequestEnd(JobSummary::UNKNOWN);
    RequestEnd(JobSummary::KILLED);
    EXPECT_EQ(GetState(), may_commit ? JobSummary::UNKNOWN : JobSummary::KILLED);
    EXPECT_EQ(job_.record.fence_error().empty(), !may_commit);
  }
}

TEST_F(JobRulesTest, ReturningSubmitterFindsKillRequest) {
  job_.has_kill_request = true;
  ASSERT_OK(ApplyJobUpdate(job_, /*epoch=*/0, {}, /*now_unix_us=*/1));
  EXPECT_EQ(job_.record.ending_state(), JobSummary::KILLED);
}

}  // namespace
}  // namespace flockfork
