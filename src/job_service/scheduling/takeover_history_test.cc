// Seeded histories of the scheduler and the rules of records, with a model of hosts, storage and
// controllers. Any host can die, pause or lose its lease between any two steps.
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

#include "job_service/scheduling/test_jobs.h"

namespace flockfork {
namespace {

using proto::JobSummary;

constexpr size_t kHostCount = 3;
constexpr int kJobCount = 3;
constexpr int kFaultStepCount = 100;
constexpr int kMaxStepCount = 5000;

struct Coverage {
  int fenced_commit_count = 0;
  int inherited_commit_count = 0;  // A successor has found the output published.
};

class TakeoverHistory {
 public:
  TakeoverHistory(uint32_t seed, Coverage& coverage) : random_(seed), coverage_(coverage) {
    for (int index = 0; index < kJobCount; ++index) {
      const proto::JobRecord record = MakeTestJob(index);
      WriteJob(jobs_[record.summary().job_id()], {record});
    }
  }

  void RunAndCheck() {
    const auto is_final = [](const auto& item) { return item.second.stored.IsFinal(); };
    for (int step = 0; !controllers_.empty() || !std::ranges::all_of(jobs_, is_final); ++step) {
      ASSERT_LT(step, kMaxStepCount);
      if (step < kFaultStepCount && Draw(6) == 0) InjectFault();
      if (step == kFaultStepCount) hosts_ = {};
      now_ += 100ms;
      RunScheduler();
      if (!actions_.empty() && Draw(2) == 0) DeliverAction();
      std::erase_if(controllers_, [this](Controller& controller) {
        return !hosts_[controller.host_index].is_paused && Draw(2) == 0 && !RunStep(controller);
      });
    }
    for (const auto& [job_id, job] : jobs_) {
      const JobSummary::State state = job.stored.record.summary().state();
      ASSERT_EQ(job.published_files.size(), state == JobSummary::SUCCEEDED ? 1 : 0);
      ASSERT_TRUE(state == JobSummary::SUCCEEDED ||
                  (state == JobSummary::KILLED && job.is_killed) ||
                  (state == JobSummary::FAILED && job.crash_count >= kMaxControllerAttempts));
      ASSERT_TRUE(job.staging_files.empty());
    }
  }

 private:
  struct Job {
    StoredJob stored;
    std::set<std::string> staging_files;
    std::set<std::string> published_files;
    uint32_t crash_count = 0;
    bool is_killed = false;
  };
  struct Host {
    bool is_paused = false;
    bool has_lease = true;  // Otherwise it reaches the storage, but not etcd.
  };
  enum Step : uint8_t { kTakeOver, kRecordDestination, kRecordCommit, kCommit, kFinish };
  struct Controller {
    Job* job;
    size_t host_index;
    proto::JobRecord record;  // Of its claim.
    proto::JobUpdate update = MakeInitialUpdate(record);
    Step step = kTakeOver;
  };

  size_t Draw(size_t count) { return random_() % count; }

  void WriteJob(Job& job, StoredJob stored) {
    EXPECT_FALSE(job.stored.IsFinal());
    stored.revision = ++revision_;
    job.stored = stored;
    watch_events_.push_back(std::move(stored));
  }

  void ExpireLease(size_t host_index) {
    hosts_[host_index].has_lease = false;
    for (auto& [job_id, job] : jobs_) {
      if (job.stored.record.controller_host_name() != absl::StrCat("host", host_index)) continue;
      job.stored.has_controller = false;
      watch_events_.push_back(job.stored);
    }
  }

  void InjectFault() {
    const size_t host_index = Draw(kHostCount);
    const size_t kind = Draw(10);
    if (kind <= 2) ExpireLease(host_index);
    if (kind == 0) hosts_[host_index].is_paused = true;
    if (kind == 1) {
      std::erase_if(controllers_, [&](const auto& item) { return item.host_index == host_index; });
    } else if (kind == 3 && !controllers_.empty()) {
      Controller& controller = controllers_[Draw(controllers_.size())];
      const auto cause = static_cast<proto::JobUpdate::RetryCause>(Draw(3));
      if (cause == proto::JobUpdate::CRASH) ++controller.job->crash_count;
      controller.update.set_retry_cause(cause);
      controller.update.clear_is_final();
      controller.update.set_requests_retry(true);
      controller.step = kFinish;
    } else if (Job& job = std::next(jobs_.begin(), static_cast<int>(Draw(kJobCount)))->second;
               kind == 4 && !job.stored.IsFinal()) {
      job.is_killed = true;
      StoredJob stored = job.stored;
      RequestJobEnd(stored, JobSummary::KILLED, kJobKillReason, /*now_unix_us=*/1);
      WriteJob(job, std::move(stored));
    } else if (kind == 5) {  // Another host becomes the scheduler.
      scheduler_ = {};
      watch_events_.clear();
      for (const auto& item : jobs_) watch_events_.push_back(item.second.stored);
    } else if (kind > 5) {
      hosts_[host_index] = {};
    }
  }

  void RunScheduler() {
    for (; !watch_events_.empty() && Draw(4) != 0; watch_events_.pop_front()) {
      const StoredJob& job = watch_events_.front();
      scheduler_.PutJob(job.record, job.revision, now_);
      scheduler_.SetController(job.GetJobId(), job.has_controller, now_);
      if (job.IsFinal()) scheduler_.RemoveJob(job.GetJobId());
    }
    if (!scheduler_.HasJobWithoutController()) return;
    PoolSnapshot pool;
    for (size_t index = 0; index < kHostCount; ++index) {
      if (hosts_[index].has_lease) pool.hosts.push_back(MakeTestHost(index));
    }
    std::ranges::move(scheduler_.Poll(std::move(pool), now_), std::back_inserter(actions_));
  }

  // Actions arrive in any order, also those of an earlier scheduler.
  void DeliverAction() {
    std::swap(actions_[Draw(actions_.size())], actions_.back());
    const JobAction action = actions_.back();
    actions_.pop_back();
    const size_t host_index = action.host_name.back() - '0';
    if (!hosts_[host_index].has_lease) return scheduler_.HandleFailure(action, now_);
    Job& job = jobs_.at(action.job_id);
    StoredJob stored = job.stored;
    if (stored.revision != action.revision || !ClaimJob(stored, action.host_name).ok()) return;
    controllers_.push_back({&job, host_index, stored.record});
    WriteJob(job, std::move(stored));
  }

  // These two return false once the controller has exited.
  bool StoreUpdate(Controller& controller) {
    if (!hosts_[controller.host_index].has_lease) return true;
    StoredJob stored = controller.job->stored;
    if (!ApplyJobUpdate(stored, controller.record.epoch(), controller.update, 1).ok()) return false;
    WriteJob(*controller.job, std::move(stored));
    if (controller.step == kFinish) return false;
    controller.step = static_cast<Step>(controller.step + 1);
    return true;
  }

  bool RunStep(Controller& controller) {
    Job& job = *controller.job;
    const std::string staging_file = absl::StrCat(controller.record.epoch());
    const auto finish_job = [&](JobSummary::State state) {
      controller.update.set_is_final(true);
      controller.update.set_state(state);
      controller.step = kFinish;
      return true;
    };
    switch (controller.step) {
      case kTakeOver: {
        const proto::JobArtifacts& artifacts = controller.record.artifacts();
        if (artifacts.is_committing() && job.published_files.contains(artifacts.destination())) {
          ++coverage_.inherited_commit_count;
          return finish_job(JobSummary::SUCCEEDED);
        }
        job.staging_files.erase(artifacts.destination());
        controller.step = kRecordDestination;
        return !controller.record.has_ending_state() ||
               finish_job(controller.record.ending_state());
      }
      case kRecordDestination: {
        controller.update.mutable_artifacts()->set_destination(staging_file);
        controller.update.set_started_unix_us(1);
        const bool is_running = StoreUpdate(controller);
        if (controller.step == kRecordCommit) job.staging_files.insert(staging_file);
        return is_running;
      }
      case kRecordCommit:
        controller.update.mutable_artifacts()->set_is_committing(true);
        return StoreUpdate(controller);
      case kCommit:
        if (job.staging_files.erase(staging_file) == 0) {
          ++coverage_.fenced_commit_count;
          return finish_job(JobSummary::FAILED);
        }
        EXPECT_FALSE(job.stored.IsFinal());
        job.published_files.insert(staging_file);
        return finish_job(JobSummary::SUCCEEDED);
      default:
        return StoreUpdate(controller);
    }
  }

  std::minstd_rand random_;
  Coverage& coverage_;
  TimePoint now_;
  int64_t revision_ = 0;
  std::map<std::string, Job> jobs_;
  std::array<Host, kHostCount> hosts_;
  std::vector<Controller> controllers_;
  std::deque<StoredJob> watch_events_;
  std::vector<JobAction> actions_;
  JobScheduler scheduler_;
};

// Each repetition of --gtest_repeat continues with the next seeds.
TEST(TakeoverHistoryTest, OutputIsPublishedOnceIfAndOnlyIfTheJobSucceeds) {
  static uint32_t seed = 0;
  Coverage coverage;
  for (int history_index = 0; history_index < 2000 && !HasFailure(); ++history_index) {
    SCOPED_TRACE(absl::StrCat("seed=", ++seed));
    TakeoverHistory(seed, coverage).RunAndCheck();
  }
  EXPECT_GT(coverage.fenced_commit_count, 20);
  EXPECT_GT(coverage.inherited_commit_count, 20);
}

}  // namespace
}  // namespace flockfork
