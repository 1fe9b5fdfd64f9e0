#include "jobs/queue_controller.h"

#include <gmock/gmock.h>

#include "jobs/fake_job_io.h"

namespace flockfork {
namespace {

using testing::ElementsAre;

void StopDaemonAfterTwoOutputs(FakeJobIo& io) {
  while (io.accepted_task_ids.size() < 2) io.AdvanceTime(1ms);
  io.StopDaemon();
}

TEST(QueueControllerTest, NewForkGetsOnlyTheTasksWithoutAnOutput) {
  FakeJobIo io;
  StopDaemonAfterTwoOutputs(io);
  io.AdvanceTime(1h);
  EXPECT_TRUE(io.controller.GetQueue().GetLedger().HasPendingTask());
  io.sent_task_ids.clear();
  io.is_daemon_up = true;
  io.AdvanceTime(1s);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
  EXPECT_THAT(io.sent_task_ids, ElementsAre(2, 3));
  EXPECT_THAT(io.accepted_task_ids, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(io.controller.GetQueue().GetForkId(), "fork2");
  EXPECT_EQ(io.lost_queue_count, 1);
}

TEST(TaskLedgerTest, SendsUrgentTasksFirstAlsoToANewQueue) {
  TaskLedger ledger;
  ledger.AddTask(/*is_urgent=*/false);
  EXPECT_EQ(ledger.TakeUnsentTask(), 0);
  ledger.AddTask(/*is_urgent=*/false);
  ledger.AddTask(/*is_urgent=*/true);
  EXPECT_EQ(ledger.TakeUnsentTask(), 2);
  ledger.ResetQueue();
  for (const uint64_t task_id : {2, 0, 1}) EXPECT_EQ(ledger.TakeUnsentTask(), task_id);
  EXPECT_EQ(ledger.RemoveTask(/*queue_index=*/1), 0);
}

TEST(QueueControllerTest, DropsALateOutputOfTheLostQueue) {
  FakeJobIo io;
  StopDaemonAfterTwoOutputs(io);
  io.is_daemon_up = true;
  io.blocked_operations = {"receive"};
  io.AdvanceTime(1s);
  ASSERT_EQ(io.controller.GetQueue().GetGeneration(), 2);
  io.blocked_operations.clear();
  io.AdvanceTime(1s);
  EXPECT_EQ(io.dropped_output_count, 1);
  EXPECT_THAT(io.accepted_task_ids, ElementsAre(0, 1, 2, 3));
}

TEST(QueueControllerTest, QueueTimeoutLimitsTheWaitForTheDaemon) {
  for (const Duration queue_timeout : {1s, 60s}) {
    FakeJobIo io({.queue_timeout = queue_timeout});
    StopDaemonAfterTwoOutputs(io);
    io.AdvanceTime(std::max(queue_timeout, kForkRecoveryTimeout));
    EXPECT_EQ(io.controller.GetPhase(), JobPhase::kRunningTasks);
    io.AdvanceTime(2 * kForkRetryInterval);
    EXPECT_EQ(io.controller.GetPhase(), JobPhase::kFailed);
  }
}

TEST(QueueControllerTest, RecoveryTimeoutStartsWithTheReturnOfTheDaemon) {
  FakeJobIo io;
  StopDaemonAfterTwoOutputs(io);
  io.AdvanceTime(1min);
  io.is_daemon_up = true;
  io.errors["fork"] = absl::UnknownError("refused");
  io.AdvanceTime(kForkRecoveryTimeout - 1s);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kRunningTasks);
  io.AdvanceTime(2s);
  EXPECT_EQ(io.controller.GetError(), absl::UnknownError("refused"));
}

TEST(QueueControllerTest, FirstForkIsRepeatedIfTheDaemonWasDown) {
  FakeJobIo io;
  io.StopDaemon();
  io.AdvanceTime(5s);
  io.is_daemon_up = true;
  io.errors["fork"] = absl::UnknownError("no lease");
  io.AdvanceTime(5s);
  io.errors.clear();
  io.AdvanceTime(1s);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
}

TEST(QueueControllerTest, FirstForkIsRepeatedIfTheParentIsUnavailable) {
  FakeJobIo io;
  io.errors["fork"] = absl::UnavailableError("host lost");
  io.AdvanceTime(5s);
  io.errors.clear();
  io.AdvanceTime(1s);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
}

TEST(QueueControllerTest, JobWithoutAForkWaitsForItsDaemonUpToTheQueueTimeout) {
  const auto get_phase_after_outage = [](Duration queue_timeout, Duration outage_duration) {
    FakeJobIo io({.queue_timeout = queue_timeout});
    io.StopDaemon();
    io.AdvanceTime(outage_duration);
    io.is_daemon_up = true;
    io.AdvanceTime(1s);
    return io.controller.GetPhase();
  };
  EXPECT_EQ(get_phase_after_outage(0s, 1h), JobPhase::kSucceeded);
  for (const Duration queue_timeout : {1s, 60s}) {
    const Duration limit = std::max(queue_timeout, kForkRecoveryTimeout);
    EXPECT_EQ(get_phase_after_outage(queue_timeout, limit - 1s), JobPhase::kSucceeded);
    EXPECT_EQ(get_phase_after_outage(queue_timeout, limit + 1s), JobPhase::kFailed);
  }
}

TEST(QueueControllerTest, KillWhileTheDaemonIsDownPreventsANewFork) {
  FakeJobIo io;
  StopDaemonAfterTwoOutputs(io);
  io.KillFork();
  io.is_daemon_up = true;
  io.AdvanceTime(1s);
  EXPECT_TRUE(absl::IsCancelled(io.controller.GetError()));
  EXPECT_EQ(io.CountOperations("fork"), 1);
}

TEST(QueueControllerTest, AttachmentIsRepeatedAfterEachTimeout) {
  FakeJobIo io;
  io.errors["attach"] = absl::DeadlineExceededError("no quorum");
  io.AdvanceTime(2 * kForkRecoveryTimeout);
  io.errors.clear();
  io.AdvanceTime(1s);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
  EXPECT_EQ(io.CountOperations("fork"), 1);
}

TEST(QueueControllerTest, LossAfterTheLastOutputNeedsNoNewFork) {
  FakeJobIo io;
  io.blocked_operations = {"close", "finish"};
  io.AdvanceTime(1s);
  io.StopDaemon();
  io.blocked_operations.clear();
  io.AdvanceTime(1s);
  EXPECT_EQ(io.controller.GetPhase(), JobPhase::kSucceeded);
  EXPECT_EQ(io.CountOperations("open"), 1);
}

}  // namespace
}  // namespace flockfork
