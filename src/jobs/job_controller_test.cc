#include "jobs/job_controller.h"

#include <gmock/gmock.h>

#include "jobs/fake_job_io.h"

namespace flockfork {
namespace {

using testing::ElementsAre;

TEST(JobControllerTest, CommitsAfterTheProgramAndConfirmsAfterTheCommit) {
  FakeJobIo io;
  io.task_count = 1;
  io.AdvanceTime(1s);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
  EXPECT_THAT(io.started_operations,
              ElementsAre("prepare", "open", "fork", "watch", "attach", "send", "close", "cut",
                          "collect", "merge", "finish", "commit", "confirm"));
}

TEST(JobControllerTest, CutsNoInputUntilTheSplitCheckHasPassed) {
  FakeJobIo io;
  io.program.needs_split_check = true;
  io.blocked_operations = {"check"};
  io.AdvanceTime(1min);
  EXPECT_EQ(io.sent_task_ids.size(), FakeJobIo::kSampleTaskCount);
  io.blocked_operations.clear();
  io.AdvanceTime(1s);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
  EXPECT_THAT(io.accepted_task_ids, ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST(JobControllerTest, ErrorOfAnyStepAbortsWithoutAConfirmation) {
  for (const std::string name : {"prepare", "open", "fork", "watch", "attach", "check", "send",
                                 "cut", "collect", "merge", "finish", "commit"}) {
    FakeJobIo io;
    io.program.needs_split_check = true;
    io.errors[name] = absl::UnknownError(name);
    io.AdvanceTime(1s);
    EXPECT_EQ(io.controller.GetPhase(), JobPhase::kFailed) << name;
    EXPECT_EQ(io.controller.GetError(), absl::UnknownError(name));
    EXPECT_EQ(io.started_operations.back(), "abort") << name;
    EXPECT_EQ(io.CountOperations("commit"), name == "commit" ? 1 : 0) << name;
    EXPECT_EQ(io.CountOperations("confirm"), 0) << name;
    EXPECT_EQ(io.aborted_fork_id, io.CountOperations("attach") > 0 ? "fork1" : "") << name;
  }
}

TEST(JobControllerTest, LossOfTheProgramAbortsABlockedJob) {
  FakeJobIo io;
  io.blocked_operations = {"receive"};
  io.AdvanceTime(1min);
  io.errors["program"] = absl::UnavailableError("lost");
  io.AdvanceTime(kProgramCheckInterval + 1ms);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kFailed);
}

TEST(JobControllerTest, FirstErrorIsTheCause) {
  FakeJobIo io;
  io.blocked_operations = {"finish"};
  io.AdvanceTime(1s);
  io.controller.FailJob(absl::CancelledError("signal"));
  io.errors["finish"] = io.errors["abort"] = absl::UnknownError("consequence");
  io.blocked_operations.clear();
  io.AdvanceTime(1s);
  EXPECT_EQ(io.controller.GetError(), absl::CancelledError("signal"));
}

TEST(JobControllerTest, ErrorBeforeTheFirstPollOnlyCleansUp) {
  FakeJobIo io;
  io.controller.FailJob(absl::NotFoundError("input"));
  io.AdvanceTime(1s);
  EXPECT_THAT(io.started_operations, ElementsAre("abort"));
}

TEST(JobControllerTest, NeverCommitsWhileAnOutputIsMissing) {
  FakeJobIo io;
  io.ends_collection_early = true;
  io.AdvanceTime(1s);
  EXPECT_TRUE(absl::IsInternal(io.controller.GetError()));
  EXPECT_EQ(io.CountOperations("merge"), 0);
}

TEST(JobControllerTest, SignalDuringTheCommitOnlyLimitsTheWaitForTheConfirmation) {
  FakeJobIo io;
  io.blocked_operations = {"commit", "confirm"};
  io.AdvanceTime(1s);
  io.controller.FailJob(absl::CancelledError("signal"));
  io.AdvanceTime(1s);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kCommitting);
  io.blocked_operations = {"confirm"};
  io.AdvanceTime(kCloneRecordTimeout);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
  EXPECT_EQ(io.started_operations.back(), "confirm");
}

TEST(JobControllerTest, SlowWrapperReleasesTheClonesBeforeTheConfirmation) {
  FakeJobIo io;
  io.blocked_operations = {"finish", "defer"};
  io.AdvanceTime(kOutcomeDeferralDelay);
  EXPECT_EQ(io.CountOperations("defer"), 0);
  io.AdvanceTime(1s);
  EXPECT_EQ(io.CountOperations("defer"), 1);
  io.blocked_operations = {"defer"};
  io.AdvanceTime(1min);
  EXPECT_EQ(io.started_operations.back(), "commit");
  io.blocked_operations.clear();
  io.AdvanceTime(1s);
  EXPECT_EQ(io.started_operations.back(), "confirm");
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
}

TEST(JobControllerTest, ProgramThatWaitsForItsForkReleasesTheClonesAtOnceUnlessResident) {
  for (const bool is_resident : {false, true}) {
    FakeJobIo io;
    io.program.is_resident = is_resident;
    io.waits_for_fork = true;
    io.blocked_operations = {"finish"};
    io.AdvanceTime(is_resident ? 60s : 1s);
    EXPECT_EQ(io.CountOperations("defer"), is_resident ? 0 : 1);
  }
}

TEST(JobControllerTest, MissingRecordsOfClonesOnlyDelayTheEnd) {
  FakeJobIo io;
  io.blocked_operations = {"watch"};
  io.AdvanceTime(kCloneRecordTimeout);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kAwaitingCloneRecords);
  io.AdvanceTime(kCloneRecordTimeout);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kAwaitingCloneExits);
  io.AdvanceTime(kCloneRecordTimeout);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
}

}  // namespace
}  // namespace flockfork
