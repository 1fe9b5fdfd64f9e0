// Runs the scheduler against simulated hosts, whose runs share the host's processor time.
#include "tasks/task_scheduler.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>
#include <set>

namespace flockfork {
namespace {

constexpr Duration kStep = 20ms;
constexpr double kStepSeconds = 0.02;
constexpr uint32_t kMaxAttempts = 3;
constexpr uint64_t kTaskBytes = 6'000'000;

class SimulatedJob : public TaskScheduler::Listener {
 public:
  struct Options {
    uint32_t seed = 1;
    size_t host_count = 64;
    uint64_t task_count = 3000;
    uint32_t slot_count = 2;
    uint64_t window_bytes = uint64_t{4} << 30;
  };

  explicit SimulatedJob(const Options& options)
      : random(options.seed), options_(options), scheduler_(*this, options.window_bytes) {
    for (uint64_t index = 0; index < options.task_count; ++index) {
      task_seconds.push_back(std::uniform_real_distribution(0.9, 1.3)(random));
      scheduler_.AddTask(kTaskBytes);
    }
    scheduler_.CloseTasks();
    while (hosts_.size() < options.host_count) AddHost();
  }

  void AddHost() {
    const WorkerId worker_id = scheduler_.AddWorker(kMaxAttempts);
    scheduler_.SetSlotCount(worker_id, options_.slot_count);
    hosts_[worker_id] = {};
  }
  void RemoveHost(WorkerId worker_id) {
    scheduler_.RemoveWorker(worker_id);
    hosts_.erase(worker_id);
  }
  void ReconnectHost(WorkerId worker_id) {
    const Host host = hosts_.at(worker_id);
    RemoveHost(worker_id);
    AddHost();
    hosts_.rbegin()->second = host;
    for (const auto& [task_id, run] : host.runs) {
      scheduler_.ResumeRun(hosts_.rbegin()->first, task_id, now_);
    }
  }
  void SetSpeed(WorkerId worker_id, double speed) { hosts_.at(worker_id).speed = speed; }
  void SendOutputPart(WorkerId worker_id, uint64_t size_bytes) {
    scheduler_.RecordTransfer(worker_id, size_bytes, /*is_sending=*/true);
  }
  WorkerId PickHost() {
    return std::next(hosts_.begin(), static_cast<int>(random() % hosts_.size()))->first;
  }

  void RunStep() {
    now_ += kStep;
    for (auto& [worker_id, host] : hosts_) AdvanceHost(worker_id, host);
    while (!blocked_ids_.empty() && (options_.window_bytes == 0 ||
                                     *blocked_ids_.begin() < scheduler_.GetFirstUnfinishedId())) {
      blocked_ids_.erase(blocked_ids_.begin());
      ready_bytes_ += kTaskBytes;
    }
    ready_bytes_ -= std::min(ready_bytes_, consumed_bytes_per_step);
    const OutputBacklog backlog{ready_bytes_, blocked_ids_.size() * kTaskBytes};
    peak_backlog_bytes = std::max(peak_backlog_bytes, backlog.ready_bytes + backlog.blocked_bytes);
    scheduler_.StartRuns(backlog, now_);
  }

  // Returns the simulated seconds since the start.
  double RunUntilShare(double finished_share) {
    while (static_cast<double>(finished_ids.size()) <
               finished_share * static_cast<double>(options_.task_count) &&
           now_ < TimePoint(1h)) {
      RunStep();
    }
    return std::chrono::duration<double>(now_.time_since_epoch()).count();
  }

  std::mt19937 random;
  std::vector<double> task_seconds;
  std::set<uint64_t> crashing_ids;
  uint64_t consumed_bytes_per_step = UINT64_MAX;

  std::set<uint64_t> finished_ids;
  std::set<uint64_t> cancelled_ids;
  uint64_t run_count = 0;
  uint64_t peak_backlog_bytes = 0;

 private:
  struct Run {
    double remaining_seconds = 0;
    bool is_exclusive = false;
    bool is_cancelled = false;
  };
  struct Host {
    double speed = 1;  // A host with speed 0 reports nothing.
    std::map<uint64_t, Run> runs;
  };

  void StartRun(WorkerId worker_id, uint64_t task_id, bool is_exclusive) override {
    auto& runs = hosts_.at(worker_id).runs;
    EXPECT_FALSE(finished_ids.contains(task_id));
    EXPECT_TRUE(runs.emplace(task_id, Run{task_seconds[task_id], is_exclusive}).second);
    EXPECT_LE(runs.size(), options_.slot_count);
    ++run_count;
  }
  void CancelRun(WorkerId worker_id, uint64_t task_id) override {
    // Some programs finish a redundant run.
    hosts_.at(worker_id).runs.at(task_id).is_cancelled = random() % 4 != 0;
  }
  void RecordRun(WorkerId /*worker_id*/, uint64_t task_id, const TaskRun& /*run*/,
                 RunOutcome outcome) override {
    EXPECT_EQ(outcome == RunOutcome::kRedundant, finished_ids.contains(task_id));
  }

  void AdvanceHost(WorkerId worker_id, Host& host) {
    if (host.speed == 0) return;
    for (auto& [task_id, run] : host.runs) {
      run.remaining_seconds -= kStepSeconds * host.speed / static_cast<double>(host.runs.size());
    }
    std::erase_if(host.runs, [&](const auto& entry) {
      const bool has_ended = entry.second.is_cancelled || entry.second.remaining_seconds <= 0;
      if (has_ended) EndRun(worker_id, entry.first, entry.second);
      return has_ended;
    });
  }

  void EndRun(WorkerId worker_id, uint64_t task_id, const Run& run) {
    const bool was_finished = finished_ids.contains(task_id);
    if (run.is_cancelled) {
      EXPECT_FALSE(scheduler_.FailRun(worker_id, task_id, RunFailure::kReturned));
    } else if (!crashing_ids.contains(task_id)) {
      EXPECT_NE(scheduler_.CompleteRun(worker_id, task_id, 1s, kTaskBytes, now_).has_value(),
                was_finished);
      if (finished_ids.insert(task_id).second) blocked_ids_.insert(task_id);
    } else {
      const bool is_last = run.is_exclusive && ++crash_counts_[task_id] == kMaxAttempts;
      const RunFailure failure = run.is_exclusive ? RunFailure::kCrashed : RunFailure::kSuspected;
      EXPECT_EQ(scheduler_.FailRun(worker_id, task_id, failure).has_value(), is_last);
      if (is_last && finished_ids.insert(task_id).second) cancelled_ids.insert(task_id);
    }
  }

  const Options options_;
  TaskScheduler scheduler_;
  TimePoint now_;
  std::map<WorkerId, Host> hosts_;
  std::map<uint64_t, uint32_t> crash_counts_;
  std::set<uint64_t> blocked_ids_;
  uint64_t ready_bytes_ = 0;
};

// Returns the largest ratio of the simulated job time to that without `disturb_job`.
double ComputeWorstSlowdown(double finished_share,
                            const std::function<void(SimulatedJob&)>& disturb_job) {
  double slowdown = 0;
  for (uint32_t seed = 1; seed <= 3; ++seed) {
    const SimulatedJob::Options options{.seed = seed, .slot_count = seed};
    SimulatedJob job(options);
    job.RunUntilShare(finished_share);
    disturb_job(job);
    slowdown = std::max(slowdown, job.RunUntilShare(1) / SimulatedJob(options).RunUntilShare(1));
  }
  return slowdown;
}

TEST(TaskSchedulerTest, RepeatsOnlySendersFarBelowTheirShareOfTheLink) {
  const std::vector<uint64_t> bytes_per_step = {1000, 1500, 500, 1000, 50, 0};
  SimulatedJob job({.task_count = 300});
  for (int step = 0; step < 500; ++step) {
    for (WorkerId worker_id = 0; worker_id < bytes_per_step.size(); ++worker_id) {
      job.SetSpeed(worker_id, 0);
      job.SendOutputPart(worker_id, bytes_per_step[worker_id]);
    }
    job.RunStep();
  }
  // The first task of each worker has the worker's ID.
  for (uint64_t task_id = 0; task_id < bytes_per_step.size(); ++task_id) {
    EXPECT_EQ(job.finished_ids.contains(task_id), task_id >= 4) << task_id;
  }
}

TEST(TaskSchedulerTest, RepeatsASlowSenderThatBlocksNothingOnceTheLinkIsFree) {
  SimulatedJob job({.task_count = 2});
  for (const uint64_t fast_bytes : {1000, 0}) {
    EXPECT_LE(job.run_count, 2);
    for (int step = 0; step < 500; ++step) {
      for (const WorkerId worker_id : {0, 1}) job.SetSpeed(worker_id, 0);
      job.SendOutputPart(0, fast_bytes);
      job.SendOutputPart(1, 10);
      job.RunStep();
    }
  }
  EXPECT_TRUE(job.finished_ids.contains(1));
}

TEST(TaskSchedulerTest, RepeatsNothingWhenAllTasksTakeThreeTimesTheMedian) {
  SimulatedJob job({.task_count = 64});
  std::ranges::fill(job.task_seconds, 3);
  job.RunUntilShare(1);
  EXPECT_EQ(job.run_count, 64);
}

TEST(TaskSchedulerTest, UndisturbedJobRepeatsFewTasks) {
  SimulatedJob job({});
  EXPECT_LT(job.RunUntilShare(1), 1.04 * 3000 * 1.1 / 64);
  EXPECT_LT(job.run_count, 3060);
}

TEST(TaskSchedulerTest, HungOrSlowHostCostsLessThanATenth) {
  for (const double speed : {0.0, 0.1}) {
    for (const double finished_share : {0.0, 0.8, 0.96}) {
      EXPECT_LT(
          ComputeWorstSlowdown(finished_share, [&](SimulatedJob& job) { job.SetSpeed(5, speed); }),
          1.1);
    }
  }
}

TEST(TaskSchedulerTest, EightHostsThatStopAtHalfCostLessThanAFifth) {
  const auto stop_hosts = [](SimulatedJob& job) {
    for (WorkerId worker_id = 0; worker_id < 8; ++worker_id) job.SetSpeed(worker_id, 0);
  };
  EXPECT_LT(ComputeWorstSlowdown(0.5, stop_hosts), 1.2);
}

TEST(TaskSchedulerTest, ExpensiveLastEighthCostsNoMoreThanShuffledTasks) {
  SimulatedJob sorted({});
  SimulatedJob shuffled({});
  for (size_t index = 2625; index < 3000; ++index) sorted.task_seconds[index] *= 4;
  for (double& seconds : shuffled.task_seconds) seconds *= 11.0 / 8;
  EXPECT_LT(sorted.RunUntilShare(1), 1.1 * shuffled.RunUntilShare(1));
}

TEST(TaskSchedulerTest, StalledConsumerStopsNewTasksFarBelowTheWindow) {
  SimulatedJob job({.host_count = 4});
  job.consumed_bytes_per_step = 0;
  for (int step = 0; step < 5000; ++step) job.RunStep();
  EXPECT_LE(job.peak_backlog_bytes, TaskScheduler::kMaxReadyBytes + 16 * kTaskBytes);
}

TEST(TaskSchedulerTest, SlowConsumerNeverWaitsForOutputs) {
  SimulatedJob job({});
  std::ranges::fill(job.task_seconds, 1.0);  // No output waits for an earlier one.
  job.consumed_bytes_per_step = kTaskBytes;
  EXPECT_LT(job.RunUntilShare(1), 1.05 * 3000 * kStepSeconds);
}

struct StartRecorder : TaskScheduler::Listener {
  void StartRun(WorkerId /*worker_id*/, uint64_t task_id, bool /*is_exclusive*/) override {
    task_ids.push_back(task_id);
  }
  void CancelRun(WorkerId /*worker_id*/, uint64_t /*task_id*/) override {}
  void RecordRun(WorkerId /*worker_id*/, uint64_t /*task_id*/, const TaskRun& /*run*/,
                 RunOutcome /*outcome*/) override {}

  std::vector<uint64_t> task_ids;
};

TEST(TaskSchedulerTest, ShortUrgentTaskStartsFirstAndMakesNoOtherKindOverdue) {
  StartRecorder recorder;
  TaskScheduler scheduler(recorder, /*window_bytes=*/0);
  const uint64_t align_id = scheduler.AddTask(0, {TaskKind::kAlign});
  const uint64_t scan_id = scheduler.AddTask(0, {TaskKind::kScan, /*is_urgent=*/true});
  const WorkerId worker_id = scheduler.AddWorker(kMaxAttempts);
  scheduler.SetSlotCount(worker_id, 1);
  scheduler.StartRuns({}, TimePoint());
  ASSERT_TRUE(scheduler.CompleteRun(worker_id, scan_id, 1ms, 0, TimePoint(1ms)));
  scheduler.StartRuns({}, TimePoint(1ms));
  scheduler.SetSlotCount(scheduler.AddWorker(kMaxAttempts), 1);
  scheduler.StartRuns({}, TimePoint(1s));
  EXPECT_EQ(recorder.task_ids, (std::vector{scan_id, align_id}));
}

TEST(TaskSchedulerTest, IdleWorkerRepeatsAnAlignmentBehindTwoOthersBeforeTheQueueIsClosed) {
  const auto list_started_tasks = [](TaskKind kind) {
    StartRecorder recorder;
    TaskScheduler scheduler(recorder, /*window_bytes=*/0);
    scheduler.SetSlotCount(scheduler.AddWorker(kMaxAttempts), 3);
    for (int index = 0; index < 3; ++index) scheduler.AddTask(0, {kind});
    scheduler.StartRuns({}, TimePoint());
    for (int index = 0; index < 3; ++index) {
      scheduler.SetSlotCount(scheduler.AddWorker(kMaxAttempts), 1);
    }
    scheduler.StartRuns({}, TimePoint(30ms));  // No run has reached its expected time.
    return recorder.task_ids;
  };
  EXPECT_EQ(list_started_tasks(TaskKind::kAlign), (std::vector<uint64_t>{0, 1, 2, 2}));
  EXPECT_EQ(list_started_tasks(TaskKind::kGeneric), (std::vector<uint64_t>{0, 1, 2}));
}

TEST(TaskSchedulerTest, StalledTaskWaitsForAnotherWorkerWhileOneExists) {
  StartRecorder recorder;
  TaskScheduler scheduler(recorder, /*window_bytes=*/0, /*repeats_slow_runs=*/false);
  const WorkerId stalled_worker_id = scheduler.AddWorker(kMaxAttempts);
  const WorkerId busy_worker_id = scheduler.AddWorker(kMaxAttempts);
  for (const WorkerId worker_id : {stalled_worker_id, busy_worker_id}) {
    scheduler.SetSlotCount(worker_id, 1);
    scheduler.AddTask(0);
  }
  scheduler.StartRuns({}, TimePoint());
  ASSERT_FALSE(scheduler.FailRun(stalled_worker_id, 0, RunFailure::kStalled));
  scheduler.StartRuns({}, TimePoint(1h));
  EXPECT_EQ(recorder.task_ids, (std::vector<uint64_t>{0, 1}));
  scheduler.RemoveWorker(busy_worker_id);
  scheduler.StartRuns({}, TimePoint(2h));
  EXPECT_EQ(recorder.task_ids, (std::vector<uint64_t>{0, 1, 0}));
}

TEST(TaskSchedulerTest, RandomFaultsYieldOneOutcomeForEachTask) {
  for (uint32_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    const SimulatedJob::Options options{seed, 1 + seed % 7, 60, 1 + seed % 3,
                                        seed % 4 * 3 * kTaskBytes};
    SimulatedJob job(options);
    for (double& seconds : job.task_seconds)
      seconds *= 4.0 / static_cast<double>(1 + job.random() % 20);
    job.crashing_ids = {job.random() % 60, job.random() % 60};
    for (int step = 0; step < 500; ++step) {
      const uint64_t event = job.random() % 150;
      if (event == 0) job.SetSpeed(job.PickHost(), 0);
      if (event == 1) job.SetSpeed(job.PickHost(), 0.1);
      if (event == 2) job.ReconnectHost(job.PickHost());
      if (event == 3) job.RemoveHost(job.PickHost());
      if (event == 0 || event == 3) job.AddHost();
      if (event == 4) job.consumed_bytes_per_step = ~job.consumed_bytes_per_step;
      job.RunStep();
    }
    job.consumed_bytes_per_step = UINT64_MAX;
    job.RunUntilShare(1);
    ASSERT_EQ(job.finished_ids.size(), options.task_count);
    ASSERT_EQ(job.cancelled_ids, job.crashing_ids);
  }
}

}  // namespace
}  // namespace flockfork
