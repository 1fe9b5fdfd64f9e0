// Runs the controller through seeded histories of random latencies and faults.
#include <gmock/gmock.h>

#include <array>
#include <numeric>
#include <random>

#include "jobs/fake_job_io.h"

namespace flockfork {
namespace {

constexpr uint32_t kHistoryCount = 10'000;
constexpr uint64_t kFaultPeriodMs = 20'000;

// Uses only the generator's raw values, since distributions differ between standard libraries.
class JobHistory {
 public:
  explicit JobHistory(uint32_t seed) : generator_(seed) {
    io_.program = {.needs_split_check = DrawNumber(2) == 0, .is_resident = DrawNumber(2) == 0};
    io_.waits_for_fork = DrawNumber(4) == 0;
    io_.task_count = 1 + DrawNumber(20);
    io_.fork_status.are_clones_final = DrawNumber(2) == 0;
    io_.draw_latency = [this] { return DrawDuration(DrawNumber(4) == 0 ? 3000 : 50); };
  }

  FakeJobIo& GetIo() { return io_; }

  void ScheduleRestarts() {
    for (uint64_t count = DrawNumber(6); count > 0; --count) {
      const Duration delay = DrawDuration(kFaultPeriodMs);
      io_.ScheduleEvent(delay, [this] { io_.StopDaemon(); });
      const Duration outage = DrawDuration(DrawNumber(4) == 0 ? 40'000 : 500);
      io_.ScheduleEvent(delay + outage, [this] { io_.is_daemon_up = true; });
    }
  }

  void ScheduleErrors() {
    static constexpr std::array kNames = {
        "prepare", "program", "open",    "inspect", "fork",   "attach", "send",    "close",
        "check",   "cut",     "collect", "merge",   "finish", "commit", "confirm", "abort"};
    for (uint64_t count = DrawNumber(3); count > 0; --count) {
      const char* const name = kNames[DrawNumber(kNames.size())];
      const Duration delay = DrawDuration(kFaultPeriodMs);
      io_.ScheduleEvent(delay, [=, this] { io_.errors[name] = absl::UnknownError(name); });
      io_.ScheduleEvent(delay + DrawDuration(kFaultPeriodMs),
                        [=, this] { io_.errors.erase(name); });
    }
    if (DrawNumber(4) == 0)
      io_.ScheduleEvent(DrawDuration(kFaultPeriodMs), [this] { io_.KillFork(); });
    if (DrawNumber(4) != 0) return;
    io_.ScheduleEvent(DrawDuration(kFaultPeriodMs), [this] {
      is_failure_expected_ = io_.CountOperations("commit") == 0;
      io_.controller.FailJob(absl::CancelledError("signal"));
    });
  }

  void RunAndCheckJob() {
    io_.AdvanceTime(1h);
    ASSERT_TRUE(io_.controller.IsFinal());
    // The accepted outputs are a prefix of the tasks, with each task once.
    std::vector<uint64_t> expected_task_ids(io_.accepted_task_ids.size());
    std::iota(expected_task_ids.begin(), expected_task_ids.end(), 0);
    ASSERT_EQ(io_.accepted_task_ids, expected_task_ids);
    for (const char* name : {"prepare", "merge", "finish", "commit", "defer", "confirm", "abort"}) {
      ASSERT_LE(io_.CountOperations(name), 1) << name;
    }
    io_.controller.GetError().ok() ? CheckSuccess() : CheckFailure();
  }

 private:
  uint64_t DrawNumber(uint64_t limit) { return generator_() % limit; }
  Duration DrawDuration(uint64_t limit_ms) {
    return std::chrono::milliseconds(DrawNumber(limit_ms));
  }

  void CheckSuccess() const {
    ASSERT_FALSE(is_failure_expected_);
    ASSERT_EQ(io_.accepted_task_ids.size(),
              io_.task_count + io_.CountOperations("check") * FakeJobIo::kSampleTaskCount);
    ASSERT_FALSE(io_.controller.GetQueue().GetLedger().HasPendingTask());
    ASSERT_EQ(io_.CountOperations("commit"), 1);
    ASSERT_EQ(io_.CountOperations("abort"), 0);
    ASSERT_EQ(io_.started_operations.back(), "confirm");
  }

  void CheckFailure() const {
    ASSERT_EQ(io_.started_operations.back(), "abort");
    ASSERT_EQ(io_.aborted_fork_id, io_.controller.GetQueue().GetForkId());
    ASSERT_EQ(io_.CountOperations("confirm"), 0);
    // Only its own error can fail a job whose commit has started.
    ASSERT_EQ(io_.CountOperations("commit") == 1, io_.controller.GetError().message() == "commit");
  }

  std::mt19937_64 generator_;
  FakeJobIo io_;
  bool is_failure_expected_ = false;
};

TEST(JobHistoryTest, JobThatHasForkedSurvivesAnyRestarts) {
  int lost_queue_count = 0;
  int dropped_output_count = 0;
  for (uint32_t seed = 0; seed < kHistoryCount; ++seed) {
    JobHistory history(seed);
    FakeJobIo& io = history.GetIo();
    while (io.CountOperations("attach") == 0) io.AdvanceTime(10ms);
    history.ScheduleRestarts();
    ASSERT_NO_FATAL_FAILURE(history.RunAndCheckJob()) << "seed=" << seed;
    ASSERT_EQ(io.controller.GetError(), absl::OkStatus()) << "seed=" << seed;
    lost_queue_count += io.lost_queue_count;
    dropped_output_count += io.dropped_output_count;
  }
  EXPECT_GT(lost_queue_count, kHistoryCount / 2);
  EXPECT_GT(dropped_output_count, kHistoryCount / 100);
}

TEST(JobHistoryTest, JobCommitsAllOutputsOrCleansUp) {
  uint32_t failure_count = 0;
  for (uint32_t seed = 0; seed < kHistoryCount; ++seed) {
    JobHistory history(seed);
    history.ScheduleRestarts();
    history.ScheduleErrors();
    ASSERT_NO_FATAL_FAILURE(history.RunAndCheckJob()) << "seed=" << seed;
    failure_count += history.GetIo().controller.GetError().ok() ? 0 : 1;
  }
  EXPECT_GT(failure_count, kHistoryCount / 10);
  EXPECT_LT(failure_count, kHistoryCount * 9 / 10);
}

}  // namespace
}  // namespace flockfork
