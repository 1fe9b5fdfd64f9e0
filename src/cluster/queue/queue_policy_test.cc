#include "cluster/queue/queue_policy.h"

#include <absl/strings/str_format.h>
#include <gmock/gmock.h>

#include <random>

#include "process/platform.h"

namespace flockfork {
namespace {

constexpr uint64_t kLargeImageBytes = uint64_t{3} << 30;

// A pool whose hosts run one clone each and keep the image of their last one. Time is in steps.
class SimulatedPool {
 public:
  struct Job {
    uint32_t uid = 0;
    uint32_t min_clone_count = 1;
    uint32_t max_clone_count = min_clone_count;
    int64_t work = 10;       // In clone steps.
    uint64_t index_key = 0;  // If not 0, the job has a large image.
    bool is_preemptible = false;
    int priority = 0;
    int start_step = -1;
  };

  explicit SimulatedPool(size_t host_count) : hosts(host_count) {
    for (size_t index = 0; index < host_count; ++index) {
      hosts[index].mutable_host()->set_name(std::to_string(index));
      hosts[index].set_platform(platform_.SerializeAsString());
      hosts[index].set_memory_bytes(uint64_t{8} << 30);
      hosts[index].set_core_count(2);
      hosts[index].set_max_clone_count(1);
    }
  }

  std::string SubmitJob(const Job& job) {
    const std::string fork_id = absl::StrFormat("%06d", jobs.size());
    jobs[fork_id] = job;
    QueueRequest& request =
        requests[fork_id] = {fork_id, job.uid, job.min_clone_count, job.max_clone_count};
    request.placement.platform = platform_;
    request.placement.affinity_key = job.index_key;
    request.placement.demand.image_bytes = job.index_key == 0 ? 0 : kLargeImageBytes;
    forks[fork_id] = {.owner_uid = job.uid,
                      .placement = request.placement,
                      .is_preemptible = job.is_preemptible,
                      .priority = job.priority};
    first_requests_[fork_id] = request;
    return fork_id;
  }

  void RunSteps(int count) {
    for (const int end_step = step + count; step < end_step; ++step) {
      std::vector<WaitingRequest> waiting;
      waiting.reserve(requests.size());
      for (const auto& [fork_id, request] : requests) waiting.push_back({&request});
      for (const auto& [index, grant] :
           policy.GrantHosts(hosts, forks, waiting, TimePoint(step * 1s))) {
        StartClones(std::string(waiting[index].request->fork_id), grant);
      }
      for (const auto& [preemption, may_freeze] : policy.GetPreemptions()) SuspendClone(preemption);
      std::erase_if(forks, [this](const auto& entry) {
        const auto& [fork_id, fork] = entry;
        clone_steps[fork.owner_uid] += std::ssize(fork.host_names);
        const bool is_finished = (jobs[fork_id].work -= std::ssize(fork.host_names)) <= 0;
        if (is_finished) requests.erase(fork_id);
        return is_finished;
      });
    }
  }

  double GetUtilization() const {
    int64_t sum = 0;
    for (const auto& [uid, count] : clone_steps) sum += count;
    return static_cast<double>(sum) / static_cast<double>(hosts.size() * step);
  }

  QueuePolicy policy;
  std::vector<proto::HostRecord> hosts;
  std::map<std::string, Job> jobs;
  std::map<std::string, QueueRequest> requests;
  PoolOccupancy forks;
  int step = 0;
  std::map<uint32_t, int64_t> clone_steps;  // By user.
  int start_count = 0;
  int cold_start_count = 0;
  int suspension_count = 0;
  std::string unresponsive_host_name;  // Its clone ignores preemptions.

 private:
  void SuspendClone(const Preemption& preemption) {
    if (preemption.host_name == unresponsive_host_name) return;
    const std::string& fork_id = preemption.fork_id;
    ASSERT_TRUE(jobs[fork_id].is_preemptible);
    ASSERT_EQ(std::erase(forks[fork_id].host_names, preemption.host_name), 1);
    ++suspension_count;
    QueueRequest& request = requests[fork_id] = first_requests_[fork_id];
    request.min_clone_count = 1;
    request.max_clone_count -= forks[fork_id].host_names.size();
  }

  void StartClones(const std::string& fork_id, const proto::HostGrant& grant) {
    QueueRequest& request = requests[fork_id];
    ASSERT_GE(grant.hosts_size(), request.min_clone_count);
    ASSERT_LE(grant.hosts_size(), request.max_clone_count);
    if (!std::exchange(forks[fork_id].is_committed, true)) jobs[fork_id].start_step = step;
    for (const proto::HostReference& host : grant.hosts()) {
      for (const auto& [id, fork] : forks)
        ASSERT_EQ(std::ranges::count(fork.host_names, host.name()), 0);
      forks[fork_id].host_names.push_back(host.name());
      auto& indexes = *hosts[std::stoi(host.name())].mutable_images()->mutable_warm_indexes();
      if (indexes.empty()) indexes.Add()->set_resident_bytes(kLargeImageBytes);
      ++start_count;
      cold_start_count += indexes[0].affinity_key() != request.placement.affinity_key;
      indexes[0].set_affinity_key(request.placement.affinity_key);
    }
    request.min_clone_count = 1;
    if ((request.max_clone_count -= grant.hosts_size()) == 0) requests.erase(fork_id);
  }

  const proto::Platform platform_ = DetectPlatform();
  std::map<std::string, QueueRequest> first_requests_;  // By fork ID.
};

SimulatedPool::Job MakeMapJob(uint32_t uid, uint32_t clone_count, int priority = 0,
                              int64_t work = INT32_MAX) {
  return {.uid = uid,
          .max_clone_count = clone_count,
          .work = work,
          .is_preemptible = true,
          .priority = priority};
}

TEST(QueuePolicyTest, HigherPriorityPreemptsTheLowestOfItsUserUntilItEnds) {
  SimulatedPool pool(4);
  const std::string normal_id = pool.SubmitJob(MakeMapJob(1, 2));
  const std::string low_id = pool.SubmitJob(MakeMapJob(1, 2, /*priority=*/-1));
  pool.RunSteps(1);
  const std::string high_id = pool.SubmitJob(MakeMapJob(1, 2, /*priority=*/1, /*work=*/10));
  pool.RunSteps(2);
  EXPECT_THAT(pool.forks[high_id].host_names, testing::SizeIs(2));
  EXPECT_THAT(pool.forks[normal_id].host_names, testing::SizeIs(2));
  pool.RunSteps(10);
  EXPECT_THAT(pool.forks[low_id].host_names, testing::SizeIs(2));
  EXPECT_EQ(pool.suspension_count, 2);
}

TEST(QueuePolicyTest, UsersPreemptUpToEqualSharesWhateverTheirPriorities) {
  SimulatedPool pool(13);
  for (uint32_t uid = 0; uid < 3; ++uid) {
    pool.SubmitJob(MakeMapJob(uid, 13, /*priority=*/static_cast<int>(uid) - 1));
    pool.RunSteps(20);
  }
  for (const auto& [fork_id, fork] : pool.forks) {
    EXPECT_THAT(fork.host_names.size(), testing::AnyOf(4, 5));
  }
  EXPECT_EQ(pool.suspension_count, 6 + 4);
}

TEST(QueuePolicyTest, VictimThatDoesNotEndIsReplacedByAnother) {
  for (const char* host_name : {"0", "1"}) {
    SimulatedPool pool(2);
    pool.unresponsive_host_name = host_name;
    pool.SubmitJob(MakeMapJob(1, 2));
    pool.RunSteps(1);
    const std::string high_id = pool.SubmitJob(MakeMapJob(1, 1, /*priority=*/1));
    pool.RunSteps(6);
    EXPECT_THAT(pool.forks[high_id].host_names, testing::SizeIs(1));
  }
}

TEST(QueuePolicyTest, CloneMayFreezeOnlyIfItsHostHasMemoryForBothForks) {
  for (const uint64_t memory_gib : {3, 5}) {
    for (const uint32_t failed_start_count : {0, 2}) {
      SimulatedPool pool(1);
      const std::string low_id = pool.SubmitJob(MakeMapJob(1, 1));
      pool.RunSteps(1);
      QueueRequest& request = pool.requests[pool.SubmitJob(MakeMapJob(1, 1, /*priority=*/1))];
      request.failed_start_count = failed_start_count;
      request.placement.demand.memory_bytes = memory_gib << 30;
      pool.forks[low_id].placement.demand.memory_bytes = memory_gib << 30;
      pool.forks[low_id].frozen_host_names = {"0"};
      const std::vector<WaitingRequest> requests = {{&request}};
      const bool may_freeze = memory_gib == 3 && failed_start_count == 0;
      EXPECT_EQ(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint(1s)).size(),
                may_freeze ? 1 : 0);
      EXPECT_THAT(pool.policy.GetPreemptions(),
                  testing::ElementsAre(testing::Pair(Preemption{low_id, "0"}, may_freeze)));
    }
  }
}

TEST(QueuePolicyTest, FrozenCloneKeepsItsHostFromForksThatCouldNotPreemptIt) {
  SimulatedPool pool(1);
  const std::string frozen_id = pool.SubmitJob(MakeMapJob(1, 1));
  pool.RunSteps(1);
  pool.forks[frozen_id].frozen_host_names = {"0"};
  for (const uint32_t uid : {1, 2}) pool.SubmitJob(MakeMapJob(uid, 1));
  pool.RunSteps(5);
  EXPECT_EQ(pool.start_count, 1);
  EXPECT_EQ(pool.suspension_count, 0);
}

TEST(QueuePolicyTest, PreemptingJobsNeitherStarveNorPreemptAFixedSizeFork) {
  for (const uint32_t map_uid : {1, 2}) {
    SimulatedPool pool(4);
    const auto submit_map_jobs = [&](int count) {
      for (int index = 0; index < count; ++index) {
        pool.SubmitJob(MakeMapJob(map_uid, 1, /*priority=*/1, /*work=*/3 + index % 5));
      }
    };
    submit_map_jobs(4);
    pool.RunSteps(1);
    const std::string wide_id = pool.SubmitJob({.uid = 1, .min_clone_count = 4, .work = 100});
    submit_map_jobs(500);
    pool.RunSteps(100);
    EXPECT_GT(pool.jobs[wide_id].start_step, 0) << map_uid;
  }
}

TEST(QueuePolicyTest, FixedSizeForkBecomesOverdueBehindAnOlderMapJobOfItsUser) {
  SimulatedPool pool(4);
  pool.SubmitJob(MakeMapJob(1, 1, /*priority=*/-1));
  const std::string wide_id = pool.SubmitJob({.uid = 1, .min_clone_count = 4, .work = 100});
  for (int index = 0; index < 500; ++index) {
    pool.SubmitJob(MakeMapJob(1, 1, /*priority=*/1, /*work=*/3 + index % 5));
  }
  pool.RunSteps(100);
  EXPECT_GT(pool.jobs[wide_id].start_step, 0);
}

TEST(QueuePolicyTest, YoungerMapJobsWithAWarmImageDoNotStarveAColdOne) {
  SimulatedPool pool(4);
  const auto submit_job = [&](uint64_t index_key, int priority) {
    SimulatedPool::Job job = MakeMapJob(1, 1, priority, /*work=*/3);
    job.index_key = index_key;
    return pool.SubmitJob(job);
  };
  for (int index = 0; index < 4; ++index) submit_job(/*index_key=*/1, /*priority=*/0);
  pool.RunSteps(1);
  submit_job(/*index_key=*/1, /*priority=*/-1);
  const std::string cold_id = submit_job(/*index_key=*/2, /*priority=*/0);
  for (int index = 0; index < 500; ++index) submit_job(/*index_key=*/1, /*priority=*/0);
  pool.RunSteps(100);
  EXPECT_GT(pool.jobs[cold_id].start_step, 0);
}

TEST(QueuePolicyTest, SmallForksFillAGapUntilTheyHaveBypassedAWideOneByItsWidth) {
  SimulatedPool pool(4);
  pool.SubmitJob({.work = 25});
  pool.RunSteps(1);
  const std::string wide_id = pool.SubmitJob({.min_clone_count = 4});
  for (int index = 0; index < 100; ++index) pool.SubmitJob({.work = 5});
  pool.RunSteps(24);
  EXPECT_EQ(pool.start_count, 1 + 3 + 3);
  pool.RunSteps(1);
  EXPECT_EQ(pool.jobs[wide_id].start_step, 25);
}

TEST(QueuePolicyTest, WideForkOfTheBusiestUserDoesNotStarve) {
  SimulatedPool pool(12);
  pool.SubmitJob({.uid = 1, .min_clone_count = 8, .work = INT32_MAX});
  for (int index = 0; index < 500; ++index) pool.SubmitJob({.uid = 2, .work = 3 + index % 5});
  pool.RunSteps(1);
  const std::string wide_id = pool.SubmitJob({.uid = 1, .min_clone_count = 4});
  // Four hosts run the permitted bypasses, and one job each before and after them.
  pool.RunSteps((QueuePolicy::kMaxBypassesPerHost * 12 / 4 + 2) * 7);
  EXPECT_GT(pool.jobs[wide_id].start_step, 7);
}

TEST(QueuePolicyTest, ParentsOfSmallForksDoNotStarveAWideFork) {
  SimulatedPool pool(5);
  for (proto::HostRecord& host : pool.hosts) host.set_max_fork_count(1);
  const auto submit_job = [&pool](const SimulatedPool::Job& job, int parent_index) {
    std::string fork_id = pool.SubmitJob(job);
    const std::string host_name = std::to_string(parent_index);
    pool.forks[fork_id].parent_host_name = host_name;
    pool.requests[fork_id].placement.excluded_hosts = {host_name};
    return fork_id;
  };
  for (int index = 0; index < 200; ++index) submit_job({.work = 2 + index % 3}, 1 + index % 4);
  pool.RunSteps(1);
  const std::string wide_id = submit_job({.uid = 1, .min_clone_count = 4}, 0);
  pool.RunSteps(60);
  EXPECT_GT(pool.jobs[wide_id].start_step, 1);
}

TEST(QueuePolicyTest, SnapshotsOfSmallForksDoNotTakeTheMemoryOfAWideFork) {
  SimulatedPool pool(1);
  pool.hosts[0].set_memory_bytes(1000 << 20);
  QueueRequest& request = pool.requests[pool.SubmitJob({})];
  request.placement.demand.memory_bytes = 850 << 20;
  FreeCapacity capacity(pool.hosts, pool.forks, [](const auto&) { return false; });
  ASSERT_TRUE(capacity.HoldHostsForRequest(request, 0, /*is_overdue=*/true));
  ForkOccupancy fork{.parent_host_name = "0"};
  fork.placement.demand.image_bytes = 10 << 20;
  EXPECT_FALSE(capacity.WouldParentDisplaceHold(fork));
  fork.placement.demand.image_bytes = 200 << 20;
  EXPECT_TRUE(capacity.WouldParentDisplaceHold(fork));
}

TEST(QueuePolicyTest, ForkThatExceedsThePoolHoldsNoHostAndHidesNoWideFork) {
  SimulatedPool pool(4);
  pool.SubmitJob({.min_clone_count = 5});
  pool.SubmitJob({});
  const std::string wide_id = pool.SubmitJob({.min_clone_count = 4});
  for (int index = 0; index < 200; ++index) pool.SubmitJob({.work = 7 + index % 5});
  pool.RunSteps(200);
  EXPECT_GT(pool.jobs[wide_id].start_step, 0);
  EXPECT_GT(pool.GetUtilization(), 0.95);
}

TEST(QueuePolicyTest, RestartPrecedesEveryRequest) {
  SimulatedPool pool(3);
  ForkOccupancy& lost_fork = pool.forks[pool.SubmitJob({.uid = 1})];
  lost_fork.restart_count = 1;
  lost_fork.placement.platform.Clear();  // No round of restarts has failed yet.
  const std::string fork_id = pool.SubmitJob({.uid = 2, .max_clone_count = 3});
  pool.RunSteps(1);
  EXPECT_EQ(pool.forks[fork_id].host_names.size(), 1);
}

TEST(QueuePolicyTest, AnticipatedRequestKeepsItsHostsFree) {
  SimulatedPool pool(3);
  const QueueRequest& first = pool.requests[pool.SubmitJob({.max_clone_count = 2})];
  const QueueRequest& second = pool.requests[pool.SubmitJob({.max_clone_count = 3})];
  const std::vector<WaitingRequest> requests = {{&first, /*is_anticipated=*/true}, {&second}};
  const auto grants = pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint());
  ASSERT_EQ(grants.size(), 1);
  ASSERT_TRUE(grants.contains(1));
  EXPECT_EQ(grants.at(1).hosts_size(), 1);
  EXPECT_EQ(grants.at(1).spare_hosts_size(), 0);
}

// The warm hosts are busy for `busy_step_count` steps, and one host is cold and idle.
std::pair<int, int> GetStartStepAndColdStartCount(int busy_step_count, uint32_t clone_count,
                                                  bool is_elastic, uint32_t warm_host_count = 1) {
  SimulatedPool pool(warm_host_count + 1);
  pool.SubmitJob({.min_clone_count = warm_host_count,
                  .work = int64_t{busy_step_count} * warm_host_count,
                  .index_key = 1});
  pool.RunSteps(1);
  const std::string fork_id = pool.SubmitJob({.max_clone_count = clone_count, .index_key = 1});
  pool.requests[fork_id].placement.demand.core_count = 2;
  pool.requests[fork_id].is_elastic = is_elastic;
  pool.RunSteps(1);
  EXPECT_EQ(pool.policy.GetNextDelayEnd(TimePoint(1s)) < TimePoint(34s), is_elastic);
  pool.RunSteps(150);
  return {pool.jobs[fork_id].start_step, pool.cold_start_count - warm_host_count};
}

TEST(DelaySchedulingTest, ElasticForkWaitsForAWarmHostAsLongAsALoadWouldTake) {
  EXPECT_EQ(GetStartStepAndColdStartCount(5, 1, /*is_elastic=*/true), std::pair(5, 0));
  EXPECT_EQ(GetStartStepAndColdStartCount(100, 1, /*is_elastic=*/true), std::pair(34, 1));
}

TEST(DelaySchedulingTest, WaitGrowsWithTheWarmHostsPerCloneUpToFourLoads) {
  for (const auto& [warm_host_count, expected_step] : {std::pair(2, 66), {4, 130}, {9, 130}}) {
    EXPECT_EQ(GetStartStepAndColdStartCount(200, 1, /*is_elastic=*/true, warm_host_count),
              std::pair(expected_step, 1));
  }
  EXPECT_EQ(GetStartStepAndColdStartCount(200, 2, /*is_elastic=*/true, 5), std::pair(66, 1));
}

TEST(DelaySchedulingTest, ForkWithATimeoutOrTooFewWarmHostsDoesNotWait) {
  EXPECT_EQ(GetStartStepAndColdStartCount(5, 1, /*is_elastic=*/false), std::pair(1, 1));
  EXPECT_EQ(GetStartStepAndColdStartCount(5, 2, /*is_elastic=*/true), std::pair(1, 1));
}

// User 0 has submitted its whole backlog first. The parameter is the seed.
class QueueBacklogTest : public testing::TestWithParam<int> {
 protected:
  static constexpr uint32_t kUserCount = 4;
  static constexpr int kStepCount = 600;

  void SubmitBacklog(bool is_elastic, uint32_t index_count) {
    std::mt19937 generator(GetParam());
    for (uint32_t uid = 0; uid < kUserCount; ++uid) {
      for (int index = 0; index < 200; ++index) {
        const uint32_t width = std::max<uint32_t>(1, 16 / (1 + generator() % 12));
        pool_.SubmitJob({.uid = uid,
                         .min_clone_count = is_elastic ? 1 : width,
                         .max_clone_count = width,
                         .work = static_cast<int64_t>(width * (10 + generator() % 50)),
                         .index_key = index_count == 0
                                          ? 0
                                          : 1 + uid * index_count + generator() % index_count});
      }
    }
  }

  void ExpectEqualShares(double tolerance) {
    const double mean = pool_.GetUtilization() * 50 * pool_.step / kUserCount;
    for (uint32_t uid = 0; uid < kUserCount; ++uid) {
      EXPECT_NEAR(pool_.clone_steps[uid], mean, tolerance * mean) << "uid=" << uid;
    }
    RecordProperty("utilization", std::to_string(pool_.GetUtilization()));
    RecordProperty("cold_start_percent", 100 * pool_.cold_start_count / pool_.start_count);
  }

  SimulatedPool pool_{50};
};

TEST_P(QueueBacklogTest, ForksOfFixedWidthShareThePoolAndKeepItBusy) {
  SubmitBacklog(/*is_elastic=*/false, /*index_count=*/0);
  pool_.RunSteps(kStepCount);
  ExpectEqualShares(0.2);
  EXPECT_GT(pool_.GetUtilization(), 0.9);
}

TEST_P(QueueBacklogTest, ElasticForksFillThePoolWithoutFragmentsAndStayOnWarmHosts) {
  SubmitBacklog(/*is_elastic=*/true, /*index_count=*/1);
  while (pool_.step < kStepCount) {
    pool_.RunSteps(1);
    const auto is_partial = [&](const auto& entry) {
      return pool_.forks[entry.first].is_committed;
    };
    // For each user, one that grows and one that has started because it was overdue.
    ASSERT_LE(std::ranges::count_if(pool_.requests, is_partial), 2 * kUserCount);
  }
  ExpectEqualShares(0.1);
  EXPECT_EQ(pool_.GetUtilization(), 1);
  EXPECT_LT(pool_.cold_start_count, 50 + pool_.start_count / 50);
}

TEST_P(QueueBacklogTest, UserWithSeveralIndexesMostlyGetsWarmHosts) {
  SubmitBacklog(/*is_elastic=*/true, /*index_count=*/3);
  pool_.RunSteps(kStepCount);
  ExpectEqualShares(0.1);
  EXPECT_LT(pool_.cold_start_count, pool_.start_count / 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, QueueBacklogTest, testing::Values(1, 2, 3));

TEST(QueuePolicyTest, HoldForAWideForkBlocksNoForkThatARunningOneWaitsFor) {
  SimulatedPool pool(3);
  const std::string first_stage_id = pool.SubmitJob({.work = INT32_MAX});
  pool.RunSteps(1);
  const std::string wide_id = pool.SubmitJob({.min_clone_count = 3});
  for (int index = 0; index < 4; ++index) pool.SubmitJob({.work = 1});
  pool.RunSteps(3);
  const std::string second_stage_id = pool.SubmitJob({.work = 1});
  pool.RunSteps(60);
  ASSERT_GT(pool.jobs[second_stage_id].start_step, 0);
  pool.jobs[first_stage_id].work = 0;
  pool.RunSteps(2);
  EXPECT_GT(pool.jobs[wide_id].start_step, 0);
}

TEST(QueuePolicyTest, WideForkDoesNotStarveBehindLongJobs) {
  SimulatedPool pool(4);
  pool.SubmitJob({.work = 100});
  pool.RunSteps(1);
  const std::string wide_id = pool.SubmitJob({.min_clone_count = 4});
  for (int index = 0; index < 100; ++index) pool.SubmitJob({.work = 200 + 37 * (index % 5)});
  pool.RunSteps(2000);
  EXPECT_GT(pool.jobs[wide_id].start_step, 0);
}

TEST(QueuePolicyTest, OlderForkForOtherHostsHidesNoWideFork) {
  SimulatedPool pool(3);
  const auto submit_job = [&](const SimulatedPool::Job& job, const HostNameSet& allowed_hosts) {
    std::string fork_id = pool.SubmitJob(job);
    pool.requests[fork_id].placement.allowed_hosts = allowed_hosts;
    pool.forks[fork_id].placement.allowed_hosts = allowed_hosts;
    return fork_id;
  };
  submit_job({.work = INT32_MAX}, {"0"});
  submit_job({}, {"0"});
  submit_job({.work = 3}, {"1", "2"});
  const std::string wide_id = submit_job({.min_clone_count = 2}, {"1", "2"});
  for (int index = 0; index < 100; ++index) submit_job({.work = 2}, {"1", "2"});
  pool.RunSteps(20);
  EXPECT_GT(pool.jobs[wide_id].start_step, 0);
}

TEST(QueuePolicyTest, OnlyTheOldestHoldOnAHostSuspendsItsHolds) {
  HoldTimer timer;
  timer.RecordHolds({{"1", {{"shared"}, 1}}}, TimePoint());
  const TimePoint now = TimePoint() + HoldTimer::kInitialTimeout;
  timer.RecordHolds({{"1", {{"shared"}, 1}}, {"2", {{"shared", "other"}, 1}}}, now);
  EXPECT_TRUE(timer.IsSuspended("shared", now));
  EXPECT_FALSE(timer.IsSuspended("other", now));
}

TEST(QueuePolicyTest, SmallClonesDoNotTakeTheCoresThatARestartWaitsFor) {
  SimulatedPool pool(2);
  for (proto::HostRecord& host : pool.hosts) host.set_max_clone_count(2);
  const std::string small_id = pool.SubmitJob({});
  PlacementRequest& placement = pool.requests[small_id].placement;
  placement.demand.core_count = 1;
  pool.forks["running"] = {.is_committed = true, .placement = placement, .host_names = {"0", "1"}};
  pool.forks["lost"] = {.is_committed = true, .placement = placement, .restart_count = 1};
  pool.forks["lost"].placement.demand.core_count = 2;
  const std::vector<WaitingRequest> requests = {{&pool.requests[small_id]}};
  for (TimePoint now; now < TimePoint(1min); now += 1s) {
    ASSERT_TRUE(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, now).empty());
  }
  pool.forks.erase("lost");
  EXPECT_EQ(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint()).size(), 1);
}

TEST(QueuePolicyTest, RestartWhoseRoundHasFailedHoldsEveryHost) {
  for (const bool is_elastic : {false, true}) {
    SimulatedPool pool(2);
    const QueueRequest& request = pool.requests[pool.SubmitJob({})];
    pool.forks["lost"] = {.is_committed = true,
                          .placement = request.placement,
                          .restart_count = 1,
                          .is_elastic = is_elastic};
    const std::vector<WaitingRequest> requests = {{&request}};
    EXPECT_TRUE(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint()).empty());
    size_t grant_count = 0;
    for (TimePoint now; now < TimePoint(20s); now += 1s)
      grant_count += pool.policy.GrantHosts(pool.hosts, pool.forks, requests, now).size();
    EXPECT_EQ(grant_count > 0, is_elastic);  // Only such a restart can wait forever.
  }
}

TEST(QueuePolicyTest, ParentsOfNewForksDoNotTakeTheHostThatARestartWaitsFor) {
  SimulatedPool pool(2);
  pool.hosts[0].set_max_fork_count(1);
  const std::string fork_id = pool.SubmitJob({});
  QueueRequest& request = pool.requests[fork_id];
  pool.forks["lost"] = {.is_committed = true, .placement = request.placement, .restart_count = 1};
  pool.forks["lost"].placement.excluded_hosts = {"1"};
  const std::vector<WaitingRequest> requests = {{&request}};
  pool.forks[fork_id].parent_host_name = "0";
  EXPECT_TRUE(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint()).empty());
  request.is_nested = true;
  EXPECT_EQ(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint()).size(), 1);
  request.is_nested = false;
  pool.forks[fork_id].parent_host_name = "2";
  EXPECT_EQ(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint()).size(), 1);
}

// The host looks idle, and may refuse the restart because of the memory of that very parent.
TEST(QueuePolicyTest, ElasticRestartDoesNotBlockAParentOnItsOnlyHostForever) {
  SimulatedPool pool(2);
  pool.hosts[0].set_max_fork_count(1);
  const std::string fork_id = pool.SubmitJob({});
  const QueueRequest& request = pool.requests[fork_id];
  pool.forks[fork_id].parent_host_name = "0";
  pool.forks["lost"] = {
      .is_committed = true, .placement = request.placement, .restart_count = 1, .is_elastic = true};
  pool.forks["lost"].placement.excluded_hosts = {"1"};
  const std::vector<WaitingRequest> requests = {{&request}};
  TimePoint now;
  while (now < TimePoint(1min) &&
         pool.policy.GrantHosts(pool.hosts, pool.forks, requests, now).empty()) {
    now += 1s;
  }
  EXPECT_GE(now, TimePoint(15s));
  EXPECT_LT(now, TimePoint(20s));
}

TEST(QueuePolicyTest, RefusedGrantsMakeNoForkOverdue) {
  SimulatedPool pool(2);
  pool.forks["running"] = {.owner_uid = 1, .is_committed = true, .host_names = {"0"}};
  const QueueRequest& busy = pool.requests[pool.SubmitJob({.uid = 1})];
  QueueRequest& idle = pool.requests[pool.SubmitJob({.uid = 2})];
  const std::vector<WaitingRequest> requests = {{&busy}, {&idle}};
  for (; idle.failed_start_count < 20; ++idle.failed_start_count) {
    ASSERT_TRUE(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint()).contains(1));
    idle.refusing_hosts = {"1"};
  }
}

TEST(QueuePolicyTest, HoldOutlastsTemporaryRefusalsOnly) {
  SimulatedPool pool(2);
  pool.SubmitJob({.work = 3});
  pool.RunSteps(1);
  QueueRequest& wide = pool.requests[pool.SubmitJob({.min_clone_count = 2})];
  for (int index = 0; index < 2; ++index) pool.SubmitJob({.work = 1});
  pool.RunSteps(2);
  ASSERT_EQ(pool.forks.size(), 1);
  const QueueRequest& small = pool.requests[pool.SubmitJob({})];
  const std::vector<WaitingRequest> requests = {{&wide}, {&small}};
  wide.refusing_hosts = {"0"};
  wide.placement.excluded_hosts = {"0"};
  for (wide.failed_start_count = 1; wide.failed_start_count <= 8; ++wide.failed_start_count) {
    EXPECT_TRUE(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint(3s)).empty());
  }
  EXPECT_TRUE(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint(3s)).contains(1));
}

TEST(QueuePolicyTest, JobKeepsItsRankThroughTemporaryRefusalsOnly) {
  SimulatedPool pool(1);
  const QueueRequest& normal = pool.requests[pool.SubmitJob(MakeMapJob(0, 1))];
  QueueRequest& high = pool.requests[pool.SubmitJob(MakeMapJob(0, 1, /*priority=*/1))];
  const std::vector<WaitingRequest> requests = {{&normal}, {&high}};
  high.refusing_hosts = {"0"};
  high.placement.excluded_hosts = {"0"};
  for (high.failed_start_count = 1; high.failed_start_count <= 8; ++high.failed_start_count) {
    EXPECT_TRUE(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint()).empty());
  }
  EXPECT_TRUE(pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint()).contains(0));
}

TEST(QueuePolicyTest, OverdueForkIsNotBypassedOnAHostThatItDoesNotPrefer) {
  SimulatedPool pool(2);
  for (proto::HostRecord& host : pool.hosts) host.set_max_clone_count(2);
  QueueRequest& large = pool.requests[pool.SubmitJob({})];
  QueueRequest& small = pool.requests[pool.SubmitJob({})];
  large.placement.demand.core_count = 2;
  small.placement.demand.core_count = 1;
  pool.forks["running"] = {.placement = small.placement, .host_names = {"0", "1"}};
  const std::vector<WaitingRequest> requests = {{&large}, {&small}};
  size_t bypass_count = 0;
  for (int index = 0; index < 100; ++index) {
    bypass_count += pool.policy.GrantHosts(pool.hosts, pool.forks, requests, TimePoint()).size();
  }
  EXPECT_EQ(bypass_count, QueuePolicy::kMaxBypassesPerHost * 2);
}

}  // namespace
}  // namespace flockfork
