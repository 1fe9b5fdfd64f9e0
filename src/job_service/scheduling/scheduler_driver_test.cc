#include "job_service/scheduling/scheduler_driver.h"

#include <thread>

#include "base/test_support.h"
#include "images/parent_service.h"
#include "job_service/records/job_store.h"
#include "job_service/scheduling/test_jobs.h"
#include "store/fork_store.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

// The state after a stall of etcd: only the scheduler's host0 has a lease, and no other host
// answers it. The tests assert lower bounds, which a slow machine cannot break.
class SchedulerDriverTest : public ::testing::Test {
 protected:
  void PutJob(const proto::JobRecord& record) {
    GetValue(RunOperations(etcd_.GetClient(),
                           {MakeRecordPut(kJobRecordPrefix + record.summary().job_id(), record)},
                           GetTestDeadline()));
  }

  // Returns the time from `start_time` until `has_acted` returns true.
  static Duration MeasureDelay(SchedulerDriver& driver, TimePoint start_time,
                               const std::function<bool()>& has_acted) {
    EXPECT_TRUE(WaitUntil([&] {
      driver.WakeScheduler();
      return has_acted();
    }));
    return Clock::now() - start_time;
  }

  // Starts an attached job of host1, whose controller's key has ended with that host's lease.
  void PutAttachedJob() {
    GetValue(forks_.WriteRecord(MakeTestRecord("f", 1), 0, 0, GetTestDeadline()));
    proto::JobRecord record = MakeTestJob(0, getuid());
    record.mutable_summary()->set_is_detached(false);
    record.mutable_summary()->set_fork_id("f");
    record.set_controller_host_name("host1");
    PutJob(record);
  }

  bool IsForkKilled() {
    return GetValue(forks_.ReadFork("f", GetTestDeadline())).record.is_killed();
  }

  TestEtcd etcd_;
  TemporaryDirectory directory_;
  ForkStore forks_{etcd_.GetClient()};
  const std::unique_ptr<DataDirectory> data_directory_ =
      GetValue(DataDirectory::Open(directory_.GetPath() / "data", /*min_free_bytes=*/0));
  const std::unique_ptr<HostRegistry> registry_ =
      GetValue(HostRegistry::Register(etcd_.GetClient(), MakeTestHost(0), GetTestDeadline()));
  HostDirectory hosts_{etcd_.GetClient()};
  ParentService parents_{/*incarnation=*/0, /*count_warm_hosts=*/{}};
  const HostContext context_{
      etcd_.GetClient(), etcd_.GetChannels(), *registry_, hosts_, *data_directory_, parents_};
};

TEST_F(SchedulerDriverTest, NewDaemonWaitsForTheLeaseOfASubmitter) {
  PutAttachedJob();
  const TimePoint start_time = Clock::now();
  SchedulerDriver driver(context_);
  EXPECT_GE(MeasureDelay(driver, start_time, [this] { return IsForkKilled(); }), kLeaseTtl);
}

TEST_F(SchedulerDriverTest, DaemonThatHasKeptItsLeaseWaitsForThatOfASubmitter) {
  SchedulerDriver driver(context_);
  std::this_thread::sleep_for(kLeaseTtl);  // The daemon's start no longer counts as a stall.
  const TimePoint start_time = Clock::now();
  PutAttachedJob();
  EXPECT_GE(MeasureDelay(driver, start_time, [this] { return IsForkKilled(); }), kLeaseTtl);
}

TEST_F(SchedulerDriverTest, NewDaemonWaitsForTheLeasesOfCloneHosts) {
  proto::JobRecord record = MakeTestJob(0);
  record.mutable_demand()->set_clone_hosts("host1");
  record.mutable_demand()->set_queue_timeout_ms(1);
  PutJob(record);
  const auto has_failed = [&] {
    JobStore jobs(etcd_.GetClient());
    const StoredJob job = GetValue(jobs.ReadJob(record.summary().job_id(), GetTestDeadline()));
    return job.IsFinal() || job.record.has_ending_state();
  };
  const TimePoint start_time = Clock::now();
  SchedulerDriver driver(context_);
  EXPECT_GE(MeasureDelay(driver, start_time, has_failed), kLeaseTtl);
}

}  // namespace
}  // namespace flockfork
