#include "job_service/scheduling/job_scheduler.h"

#include <gmock/gmock.h>

#include "job_service/scheduling/test_jobs.h"

namespace flockfork {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class JobSchedulerTest : public ::testing::Test {
 protected:
  JobSchedulerTest() {
    for (size_t index = 0; index < 3; ++index) pool_.hosts.push_back(MakeTestHost(index));
  }

  void PutJob(const proto::JobRecord& record) { scheduler_.PutJob(record, /*revision=*/1, now_); }
  void OccupyHost(const std::string& name, uint32_t core_count = 4) {
    pool_.usage[name].AddClone({.core_count = core_count});
  }

  // Returns the indexes of the actions' jobs.
  std::vector<int> PollScheduler() {
    actions_ = scheduler_.Poll(pool_, now_);
    std::vector<int> indexes;
    indexes.reserve(actions_.size());
    for (const JobAction& action : actions_) {
      indexes.push_back(std::stoi(action.job_id.substr(1), nullptr, /*base=*/16));
    }
    return indexes;
  }

  JobScheduler scheduler_;
  PoolSnapshot pool_;
  TimePoint now_;
  std::vector<JobAction> actions_;
};

TEST_F(JobSchedulerTest, BacklogGetsControllersOnlyForTheRoom) {
  for (int index = 0; index < 10'000; ++index) PutJob(MakeTestJob(index));
  OccupyHost("host1");
  EXPECT_THAT(PollScheduler(), ElementsAre(0, 1));
  EXPECT_NE(actions_[0].host_name, actions_[1].host_name);
  EXPECT_THAT(PollScheduler(), IsEmpty());
}

TEST_F(JobSchedulerTest, PriorityOrdersOnlyTheJobsOfOneUser) {
  for (int index = 0; index < 4; ++index) {
    proto::JobRecord record = MakeTestJob(index, index == 3 ? 1001 : 1000);
    record.mutable_summary()->set_priority(index % 3 - 1);
    PutJob(record);
  }
  EXPECT_THAT(PollScheduler(), ElementsAre(2, 3, 1));
}

TEST_F(JobSchedulerTest, FirstJobOfEachUserEntersTheQueueOfForksOfAFullPool) {
  for (const char* name : {"host0", "host1", "host2"}) OccupyHost(name);
  for (int index = 0; index < 4; ++index) PutJob(MakeTestJob(index, 1000 + index / 2));
  EXPECT_THAT(PollScheduler(), ElementsAre(0, 2));
  EXPECT_THAT(PollScheduler(), IsEmpty());
}

TEST_F(JobSchedulerTest, WaitingControllerBlocksNeitherHigherPrioritiesNorOtherHosts) {
  for (const char* name : {"host0", "host1", "host2"}) OccupyHost(name);
  PutJob(MakeTestJob(0));
  ASSERT_THAT(PollScheduler(), ElementsAre(0));
  for (int index = 1; index < 20; ++index) {
    proto::JobRecord record = MakeTestJob(index);
    if (index < 3) record.mutable_summary()->set_priority(1);
    if (index > 3) record.mutable_demand()->set_clone_hosts(absl::StrCat("host[1-", index, "]"));
    PutJob(record);
  }
  EXPECT_THAT(PollScheduler(), ElementsAre(1, 4, 5));
}

TEST_F(JobSchedulerTest, WaitingControllersOfYoungerJobsDoNotBlockAnOlderOne) {
  for (const char* name : {"host0", "host1", "host2"}) OccupyHost(name, /*core_count=*/3);
  proto::JobRecord small_job = MakeTestJob(2);
  small_job.mutable_demand()->set_core_count(1);
  for (const proto::JobRecord& record : {MakeTestJob(0), MakeTestJob(1), small_job}) PutJob(record);
  ASSERT_THAT(PollScheduler(), ElementsAre(0, 2));
  scheduler_.RemoveJob(MakeTestJob(0).summary().job_id());
  EXPECT_THAT(PollScheduler(), ElementsAre(1));
}

TEST_F(JobSchedulerTest, RetriesRotateOverTheHostsAfterABackoff) {
  proto::JobRecord record = MakeTestJob(0);
  for (const char* name : {"host1", "host0", "host2"}) record.add_failed_host_names(name);
  record.set_retry_count(100);
  PutJob(record);
  EXPECT_THAT(PollScheduler(), IsEmpty());
  now_ += 15s;
  ASSERT_THAT(PollScheduler(), ElementsAre(0));
  EXPECT_EQ(actions_[0].host_name, "host1");
}

TEST_F(JobSchedulerTest, RefusalFailsAJobOnlyIfNoOtherHostCanRunIt) {
  PutJob(MakeTestJob(0));
  for (const char* name : {"host0", "host1"}) scheduler_.HandleRefusal(name, "require_allocation");
  pool_.hosts[2].set_is_draining(true);
  EXPECT_THAT(PollScheduler(), IsEmpty());
  pool_.hosts.pop_back();
  ASSERT_THAT(PollScheduler(), ElementsAre(0));
  EXPECT_THAT(actions_[0].failure_reason, HasSubstr("require_allocation"));
  PutJob(MakeTestJob(0));
  pool_.hosts[1].mutable_host()->set_incarnation(2);
  ASSERT_THAT(PollScheduler(), ElementsAre(0));
  EXPECT_EQ(actions_[0].host_name, "host1");
}

TEST_F(JobSchedulerTest, ControllerStaysOnCloneHostsThatAreNotDraining) {
  proto::JobRecord record = MakeTestJob(0);
  record.mutable_demand()->set_clone_hosts("host[1-2]");
  PutJob(record);
  pool_.hosts[1].set_is_draining(true);
  pool_.hosts[2].set_is_draining(true);
  EXPECT_THAT(PollScheduler(), IsEmpty());
  pool_.hosts[2].set_is_draining(false);
  ASSERT_THAT(PollScheduler(), ElementsAre(0));
  EXPECT_EQ(actions_[0].host_name, "host2");
}

TEST_F(JobSchedulerTest, LostControllerIsReplacedWithoutRoomButNotAfterAStall) {
  for (const char* name : {"host0", "host1", "host2"}) OccupyHost(name);
  proto::JobRecord record = MakeTestJob(0);
  record.mutable_summary()->set_state(proto::JobSummary::RUNNING);
  record.set_epoch(1);
  PutJob(record);
  pool_.has_recent_stall = true;
  EXPECT_THAT(PollScheduler(), IsEmpty());
  pool_.has_recent_stall = false;
  ASSERT_THAT(PollScheduler(), ElementsAre(0));
  const JobAction failed_action = actions_[0];
  scheduler_.HandleFailure(failed_action, now_);
  ASSERT_THAT(PollScheduler(), ElementsAre(0));
  EXPECT_NE(actions_[0].host_name, failed_action.host_name);
}

TEST_F(JobSchedulerTest, AttachedJobLosesItsForkFirstAndEndsLater) {
  proto::JobRecord record = MakeTestJob(0);
  record.mutable_summary()->set_is_detached(false);
  record.mutable_summary()->set_fork_id("f");
  PutJob(record);
  now_ += kForkAbandonmentDelay - 1ms;
  EXPECT_THAT(PollScheduler(), IsEmpty());
  now_ += 1ms;
  ASSERT_THAT(PollScheduler(), ElementsAre(0));
  EXPECT_EQ(actions_[0].kind, JobAction::kAbandonFork);
  now_ += kSubmitterLossTimeout - kForkAbandonmentDelay - 1ms;
  EXPECT_THAT(PollScheduler(), IsEmpty());
  now_ += 1ms;
  ASSERT_THAT(PollScheduler(), ElementsAre(0));
  EXPECT_EQ(actions_[0].kind, JobAction::kEndLostJob);
}

}  // namespace
}  // namespace flockfork
