#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tasks/task_scheduler.h"

namespace flockfork {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Worker N gets task N first.
class SizingTest : public testing::Test, private TaskScheduler::Listener {
 protected:
  void StartJob(int worker_count, int task_count, uint32_t slot_count = 1) {
    while (worker_count-- > 0)
      scheduler_.SetSlotCount(scheduler_.AddWorker(/*max_attempts=*/3), slot_count);
    while (task_count-- > 0) scheduler_.AddTask(/*input_bytes=*/1);
    scheduler_.StartRuns({}, now_);
  }
  void CompleteFirstRun(WorkerId worker_id, Duration duration) {
    now_ += duration;
    scheduler_.CompleteRun(worker_id, /*task_id=*/worker_id, duration, /*output_bytes=*/1, now_);
    scheduler_.StartRuns({}, now_);
  }
  size_t CountUsefulWorkers() {
    return scheduler_.CountUsefulWorkers({}, /*is_input_full=*/false, now_);
  }

  TimePoint now_ = TimePoint() + 1h;
  TaskScheduler scheduler_{*this, /*window_bytes=*/4 * TaskScheduler::kMaxReadyBytes};
  int run_count_ = 0;

 private:
  void StartRun(WorkerId /*worker_id*/, uint64_t /*task_id*/, bool /*is_exclusive*/) override {
    ++run_count_;
  }
  void CancelRun(WorkerId /*worker_id*/, uint64_t /*task_id*/) override {}
  void RecordRun(WorkerId /*worker_id*/, uint64_t /*task_id*/, const TaskRun& /*run*/,
                 RunOutcome /*outcome*/) override {}
};

TEST_F(SizingTest, DemandFollowsTheRemainingWork) {
  StartJob(/*worker_count=*/2, /*task_count=*/31);
  CompleteFirstRun(0, 1s);
  EXPECT_EQ(CountUsefulWorkers(), 30);
  scheduler_.SetPoolContended(true);
  EXPECT_EQ(CountUsefulWorkers(), 10);
  EXPECT_GT(scheduler_.CountUsefulWorkers({}, /*is_input_full=*/true, now_), 256);
}

TEST_F(SizingTest, LastClaimingWorkerIsNotSurplus) {
  StartJob(/*worker_count=*/2, /*task_count=*/0);
  scheduler_.SetSlotCount(0, 0);
  scheduler_.SetPoolContended(true);
  scheduler_.SelectSurplusWorkers(now_);
  EXPECT_THAT(scheduler_.SelectSurplusWorkers(now_ + 2s), IsEmpty());
}

TEST_F(SizingTest, StalledConsumerNeedsNoFurtherWorker) {
  StartJob(/*worker_count=*/2, /*task_count=*/100);
  scheduler_.StartRuns({.blocked_bytes = TaskScheduler::kMaxReadyBytes}, now_);
  EXPECT_EQ(scheduler_.CountUsefulWorkers({.ready_bytes = TaskScheduler::kMaxReadyBytes},
                                          /*is_input_full=*/true, now_),
            0);
}

TEST_F(SizingTest, HangingLastWorkerGetsASecondOne) {
  scheduler_.SetPoolContended(true);
  StartJob(/*worker_count=*/1, /*task_count=*/1);
  EXPECT_EQ(CountUsefulWorkers(), 0);
  scheduler_.StartRuns({}, now_ += 10s);
  EXPECT_EQ(CountUsefulWorkers(), 2);
}

TEST_F(SizingTest, ContendedTailFreesWorkersInsteadOfRepeating) {
  StartJob(/*worker_count=*/2, /*task_count=*/2);
  scheduler_.CloseTasks();
  CompleteFirstRun(0, 1s);
  EXPECT_THAT(scheduler_.SelectSurplusWorkers(now_), IsEmpty());
  scheduler_.SetPoolContended(true);
  scheduler_.StartRuns({}, now_ += 500ms);
  EXPECT_EQ(run_count_, 2);
  EXPECT_THAT(scheduler_.SelectSurplusWorkers(now_), ElementsAre(0));
}

TEST_F(SizingTest, TailDemandsNoSuccessorsForWorkersThatAreStillBusy) {
  scheduler_.SetPoolContended(true);
  StartJob(/*worker_count=*/4, /*task_count=*/5);
  scheduler_.CloseTasks();
  CompleteFirstRun(0, 1s);
  EXPECT_EQ(CountUsefulWorkers(), 0);
}

TEST_F(SizingTest, ExpensiveTaskKeepsItsOldestAndNewestRun) {
  StartJob(/*worker_count=*/4, /*task_count=*/1);
  scheduler_.CloseTasks();
  while (run_count_ < 4) scheduler_.StartRuns({}, now_ += 1s);
  scheduler_.SetPoolContended(true);
  EXPECT_THAT(scheduler_.SelectSurplusWorkers(now_), ElementsAre(1, 2));
}

TEST_F(SizingTest, SlowInputIsPackedOntoFewWorkersOfAContendedPool) {
  StartJob(/*worker_count=*/4, /*task_count=*/4, /*slot_count=*/2);
  EXPECT_TRUE(scheduler_.MayHaveIdleWorkers());
  scheduler_.SetPoolContended(true);
  for (WorkerId worker_id = 0; worker_id < 4; ++worker_id) {
    scheduler_.AddTask(/*input_bytes=*/1);
    CompleteFirstRun(worker_id, 10ms);
  }
  EXPECT_THAT(scheduler_.SelectSurplusWorkers(now_), IsEmpty());
  EXPECT_THAT(scheduler_.SelectSurplusWorkers(now_ + 1s), ElementsAre(2, 3));
}

TEST_F(SizingTest, StalledInputFreesAllWorkersButOne) {
  scheduler_.SetPoolContended(true);
  StartJob(/*worker_count=*/3, /*task_count=*/0);
  EXPECT_TRUE(scheduler_.MayHaveIdleWorkers());
  EXPECT_THAT(scheduler_.SelectSurplusWorkers(now_), IsEmpty());
  EXPECT_THAT(scheduler_.SelectSurplusWorkers(now_ + 1s), ElementsAre(0, 1));
}

TEST_F(SizingTest, CrashedTaskWaitsForAnotherWorkerWithoutBlockingLaterTasks) {
  StartJob(/*worker_count=*/2, /*task_count=*/3);
  scheduler_.FailRun(/*worker_id=*/0, /*task_id=*/0, RunFailure::kCrashed);
  scheduler_.StartRuns({}, now_);
  EXPECT_TRUE(scheduler_.CompleteRun(/*worker_id=*/0, /*task_id=*/2, 1s, /*output_bytes=*/1, now_));
  CompleteFirstRun(/*worker_id=*/1, 1s);
  EXPECT_FALSE(scheduler_.HasRuns(/*worker_id=*/0));
  EXPECT_TRUE(scheduler_.HasRuns(/*worker_id=*/1));

  // It has now crashed on every worker.
  scheduler_.FailRun(/*worker_id=*/1, /*task_id=*/0, RunFailure::kCrashed);
  scheduler_.StartRuns({}, now_);
  EXPECT_TRUE(scheduler_.FailRun(/*worker_id=*/0, /*task_id=*/0, RunFailure::kCrashed));
}

}  // namespace
}  // namespace flockfork
