// The coordinator of an elastic fork, on a fake pool with a simulated clock.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/coordinator/coordinator.h"
#include "cluster/coordinator/testing/fake_coordinator_io.h"
#include "protocol/guest_protocol.h"

namespace flockfork {
namespace {

using testing::ElementsAre;

class GrowthTest : public testing::Test {
 protected:
  GrowthTest() {
    io_.state.record.set_is_elastic(true);
    io_.state.record.set_max_clone_count(4);
    io_.task_demand.set_useful_clone_count(100);
    StartCoordinator();
  }

  void StartCoordinator() {
    io_.grant.reset();
    coordinator_.emplace(options_, io_, UnansweredCallTimes());
  }
  void AdvanceTime(Duration duration) {
    io_.AdvanceTime(duration, std::bind_front(&Coordinator::Poll, &*coordinator_));
  }

  void GrantHosts(int host_count) {
    AdvanceTime(1s);
    io_.grant.emplace();
    while (io_.grant->hosts_size() < host_count) io_.grant->add_hosts();
    AdvanceTime(1s);
  }

  std::vector<std::string> ListCloneHosts() const {
    std::vector<std::string> names;
    for (const auto& host : io_.state.record.clone_hosts()) names.push_back(host.name());
    return names;
  }

  void RecordExit(uint32_t clone_id) {
    EndAttempt(io_.state.record, {}, 1, io_.ChangeMember(clone_id));
  }

  void SuspendClone(uint32_t clone_id) {
    io_.state.record.set_is_preemptible(true);
    EndAttempt(io_.state.record, {.failure_reason = "preempted", .is_suspension = true}, 1,
               io_.ChangeMember(clone_id));
  }

  FakeCoordinatorIo io_;
  CoordinatorOptions options_{.this_host = MakeTestHost(0),
                              .placement = {.excluded_hosts = {"host0"}},
                              .is_standby_enabled = false,
                              .restart_timeout = 60s,
                              .call_time = io_.now - 30ms};
  std::optional<Coordinator> coordinator_;
};

TEST_F(GrowthTest, ForkWithFewInitialClonesGrowsOnlyAfterADelay) {
  io_.state.record.set_initial_clone_count(2);
  AdvanceTime(kCoordinatorPollInterval / 2);
  EXPECT_EQ(io_.requested_host_count, 0);
  AdvanceTime(1s);
  EXPECT_EQ(io_.requested_host_count, 2);
}

TEST_F(GrowthTest, RestoreTimeoutGrowsWhileRestoresTimeOut) {
  io_.operation_errors["restart"] = absl::DeadlineExceededError("the restore is slow");
  for (int index = 0; index < 4; ++index) GrantHosts(1);
  EXPECT_GT(io_.last_restart.deadline, io_.now + 6s);
}

TEST_F(GrowthTest, ReleasesGrantedClonesOnlyAfterTheRecordListsThem) {
  AdvanceTime(1s);
  EXPECT_EQ(io_.requested_host_count, 2);
  EXPECT_EQ(io_.CountOperations("restart"), 0);
  io_.blocked_operations = {"write record"};
  GrantHosts(1);
  EXPECT_EQ(io_.CountOperations("release host3"), 0);
  EXPECT_TRUE(io_.grant.has_value());
  EXPECT_EQ(io_.last_restart.group.receivers_size(), 2);
  io_.blocked_operations.clear();
  GrantHosts(3);
  EXPECT_THAT(ListCloneHosts(), ElementsAre("host1", "host2", "host3", "host4"));
  EXPECT_EQ(io_.last_releases["host4"].clone_id(), 4);
  EXPECT_EQ(io_.requested_host_count, 0);
  EXPECT_EQ(io_.state.record.start_us(), 30'000);
}

TEST_F(GrowthTest, RequestsOnlyHostsThatThePoolHas) {
  io_.host_count = 3;
  AdvanceTime(5s);
  EXPECT_EQ(io_.CountOperations("request hosts"), 0);
  io_.host_count = 4;
  AdvanceTime(2s);
  EXPECT_EQ(io_.requested_host_count, 1);
  io_.host_count = 3;
  AdvanceTime(2s);
  EXPECT_EQ(io_.requested_host_count, 0);
}

TEST_F(GrowthTest, UnlistsAnExitedCloneOnceForEachRevisionOfTheRecord) {
  AdvanceTime(5s);
  EXPECT_EQ(io_.CountOperations("write occupied hosts"), 0);
  RecordExit(1);
  AdvanceTime(5s);
  EXPECT_THAT(io_.occupied_host_names, ElementsAre("host2"));
  EXPECT_EQ(io_.CountOperations("write occupied hosts"), 1);
  io_.ChangeRecord().set_label("changed");
  AdvanceTime(5s);
  EXPECT_EQ(io_.CountOperations("write occupied hosts"), 2);
}

TEST_F(GrowthTest, AppendsOnceAfterAConflictingWrite) {
  AdvanceTime(1s);
  io_.blocked_operations = {"write record"};
  GrantHosts(1);
  io_.ChangeRecord();
  io_.blocked_operations.clear();
  AdvanceTime(5s);
  EXPECT_THAT(ListCloneHosts(), ElementsAre("host1", "host2", "host3"));
}

TEST_F(GrowthTest, CancelsRestoredClonesOfAKilledFork) {
  io_.blocked_operations = {"restart"};
  GrantHosts(1);
  io_.ChangeRecord().set_is_killed(true);
  io_.blocked_operations.clear();
  AdvanceTime(1s);
  EXPECT_THAT(ListCloneHosts(), ElementsAre("host1", "host2"));
  EXPECT_EQ(io_.CountOperations("cancel host3"), 1);
  EXPECT_EQ(io_.requested_host_count, 0);
}

TEST_F(GrowthTest, CancelsRestoredClonesOnceEveryListedCloneIsFinal) {
  io_.blocked_operations = {"restart"};
  GrantHosts(1);
  for (const uint32_t id : {1, 2}) io_.ChangeMember(id).set_state(proto::MemberRecord::SUCCEEDED);
  io_.blocked_operations.clear();
  AdvanceTime(1s);
  EXPECT_THAT(ListCloneHosts(), ElementsAre("host1", "host2"));
  EXPECT_EQ(io_.CountOperations("cancel host3"), 1);
}

TEST_F(GrowthTest, SuccessorContinuesTheGrowth) {
  GrantHosts(1);
  StartCoordinator();
  GrantHosts(2);
  EXPECT_THAT(ListCloneHosts(), ElementsAre("host1", "host2", "host3", "host4"));
}

TEST_F(GrowthTest, RequestsOnlyUsefulClones) {
  io_.task_demand.set_useful_clone_count(3);
  AdvanceTime(10s);
  EXPECT_EQ(io_.requested_host_count, 1);
  EXPECT_EQ(io_.CountOperations("request hosts"), 1);
  io_.task_demand.set_useful_clone_count(2);
  AdvanceTime(1s);
  EXPECT_EQ(io_.requested_host_count, 0);
}

TEST_F(GrowthTest, ReplacesOnlyDismissedClones) {
  GrantHosts(2);
  RecordExit(1);
  RecordExit(2);
  io_.task_demand.set_dismissed_clone_count(1);
  GrantHosts(2);
  EXPECT_THAT(ListCloneHosts(), ElementsAre("host1", "host2", "host3", "host4", "host1"));
  EXPECT_EQ(io_.requested_host_count, 0);
}

TEST_F(GrowthTest, ExceedsItsMaximumByTheSuccessorOfAStalledClone) {
  GrantHosts(2);
  EXPECT_EQ(io_.requested_host_count, 0);
  io_.task_demand.set_has_stalled_clone(true);
  AdvanceTime(10s);
  EXPECT_EQ(io_.requested_host_count, 1);
}

TEST_F(GrowthTest, ReadsContentionOnlyWhileClonesMayBeIdle) {
  io_.has_other_waiters = true;
  AdvanceTime(5s);
  EXPECT_EQ(io_.CountOperations("check waiters"), 0);
  io_.task_demand.set_may_have_idle_clones(true);
  AdvanceTime(1s);
  EXPECT_TRUE(io_.last_demand_request.is_pool_contended());
  io_.host_statuses["host0"] = HostStatus::kCrashed;
  options_.this_host = MakeTestHost(1);
  StartCoordinator();
  AdvanceTime(1s);
  EXPECT_FALSE(io_.last_demand_request.is_pool_contended());
}

TEST_F(GrowthTest, LostClonesWaitForHostsUntilTheTaskQueueEnds) {
  io_.state.record.set_max_attempts(1);
  io_.host_count = 3;
  AdvanceTime(1s);
  io_.host_statuses = {{"host1", HostStatus::kCrashed}, {"host2", HostStatus::kCrashed}};
  AdvanceTime(300s);
  EXPECT_EQ(io_.state.CountClones(proto::MemberRecord::RUNNING), 2);
  io_.host_count = 4;
  AdvanceTime(1s);
  io_.task_demand.set_has_ended(true);
  AdvanceTime(1s);
  EXPECT_EQ(io_.state.members[1].host().name(), "host3");
  EXPECT_EQ(io_.state.members[2].failure_reason(), kTaskQueueEndedReason);
}

TEST_F(GrowthTest, QueueTimeoutEndsTheWaitOfAForkWithoutHosts) {
  io_.state.record.set_queue_timeout_ms(100'000);
  io_.host_count = 3;
  io_.host_statuses = {{"host1", HostStatus::kCrashed}, {"host2", HostStatus::kCrashed}};
  AdvanceTime(99s);
  EXPECT_EQ(io_.state.CountClones(proto::MemberRecord::FAILED), 0);
  AdvanceTime(3s);
  EXPECT_EQ(io_.state.CountClones(proto::MemberRecord::FAILED), 2);
}

TEST_F(GrowthTest, CloneFailsIfFreeHostsCannotRestoreIt) {
  io_.operation_errors["restart"] = absl::FailedPreconditionError("restore failed");
  io_.host_statuses = {{"host1", HostStatus::kCrashed}};
  AdvanceTime(62s);
  EXPECT_EQ(io_.state.members[1].failure_reason(),
            "no host could restart the clone: restore failed");
}

TEST_F(GrowthTest, SuspendedCloneResumesOnlyWithAGrant) {
  SuspendClone(1);
  io_.operation_errors["restart"] = absl::ResourceExhaustedError("the host is full");
  GrantHosts(1);
  io_.operation_errors.clear();
  AdvanceTime(300s);
  EXPECT_TRUE(IsSuspended(io_.state.record, io_.state.members[1]));
  GrantHosts(1);
  EXPECT_TRUE(io_.state.members[1].has_host());
  EXPECT_EQ(io_.state.record.clone_hosts_size(), 2);
}

TEST_F(GrowthTest, SuspendedCloneWithOneAttemptLeftAvoidsTheHostOfItsError) {
  io_.state.record.set_max_attempts(2);
  AdvanceTime(1s);
  const std::string host_name = io_.state.members[1].host().name();
  EndAttempt(io_.state.record, {"exited with status 1"}, 1, io_.ChangeMember(1));
  AdvanceTime(1s);
  ASSERT_TRUE(io_.state.members[1].has_host());
  SuspendClone(1);
  AdvanceTime(1s);
  EXPECT_THAT(io_.requested_placement.excluded_hosts, testing::Contains(host_name));
  GrantHosts(1);
  ASSERT_TRUE(io_.state.members[1].has_host());
  EXPECT_THAT(io_.requested_placement.excluded_hosts, ElementsAre("host0"));
}

TEST_F(GrowthTest, SuspensionsUseNoAttempt) {
  io_.state.record.set_max_attempts(2);
  for (uint32_t index = 0; index < 2 * guest_protocol::kMaxAttempts; ++index) {
    SuspendClone(1);
    GrantHosts(1);
    ASSERT_TRUE(io_.state.members[1].has_host());
  }
  for (const auto state : {proto::MemberRecord::RUNNING, proto::MemberRecord::FAILED}) {
    EndAttempt(io_.state.record, {"killed by signal 9"}, 1, io_.ChangeMember(1));
    AdvanceTime(1s);
    EXPECT_EQ(io_.state.members[1].state(), state);
  }
}

TEST_F(GrowthTest, SuspendedCloneRestartsOnceItsForkIsNotPreemptible) {
  SuspendClone(1);
  io_.ChangeRecord().set_is_preemptible(false);
  AdvanceTime(1s);
  EXPECT_TRUE(io_.state.members[1].has_host());
}

TEST_F(GrowthTest, SuspendedCloneRestartsElsewhereAfterAFailedRestore) {
  SuspendClone(1);
  io_.operation_errors["restart"] = absl::FailedPreconditionError("restore failed");
  GrantHosts(1);
  io_.operation_errors.clear();
  AdvanceTime(1s);
  EXPECT_TRUE(io_.state.members[1].has_host());
}

TEST_F(GrowthTest, SuspendedClonesFailIfNoGrantedHostCanRestoreThem) {
  SuspendClone(1);
  SuspendClone(2);
  io_.blocked_operations = {"restart"};
  for (int index = 0; index < 40; ++index) GrantHosts(1);
  EXPECT_EQ(io_.state.CountClones(proto::MemberRecord::FAILED), 2);
  EXPECT_EQ(io_.state.members[2].failure_reason(), "no host could restart the clone: timeout");
  EXPECT_EQ(io_.state.record.phase(), proto::ForkRecord::FINISHED);
}

TEST_F(GrowthTest, FixedSizeForkNeverAsks) {
  io_.state.record.set_is_elastic(false);
  AdvanceTime(5s);
  EXPECT_EQ(io_.CountOperations("demand") + io_.CountOperations("request hosts"), 0);
}

}  // namespace
}  // namespace flockfork
