// The coordinator with its parts, on a fake pool with a simulated clock.
#include "cluster/coordinator/coordinator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/coordinator/testing/fake_coordinator_io.h"

namespace flockfork {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CoordinatorTest : public testing::Test {
 protected:
  // The first call creates the coordinator.
  void AdvanceTime(Duration duration) {
    if (!coordinator_) coordinator_.emplace(options_, io_, earlier_calls_);
    io_.AdvanceTime(duration, std::bind_front(&Coordinator::Poll, &*coordinator_));
  }

  const proto::MemberRecord& GetMember(uint32_t member_id) const {
    return io_.state.members[member_id];
  }

  std::vector<std::string> ListEarlierReasons(uint32_t clone_id) const {
    std::vector<std::string> reasons;
    for (const auto& earlier : GetMember(clone_id).earlier_attempts()) {
      reasons.push_back(earlier.failure_reason());
    }
    return reasons;
  }

  std::vector<std::string> ListServerNames() const {
    std::vector<std::string> names;
    for (const auto& server : io_.state.record.memory_servers()) names.push_back(server.name());
    return names;
  }

  void RecordExit(uint32_t clone_id, const std::string& failure_reason) {
    EndAttempt(io_.state.record, {failure_reason}, 1, io_.ChangeMember(clone_id));
  }

  FakeCoordinatorIo io_;
  CoordinatorOptions options_{.this_host = MakeTestHost(0),
                              .placement = {.excluded_hosts = {"host0"}},
                              .is_standby_enabled = false,
                              .restart_timeout = 60s};
  UnansweredCallTimes earlier_calls_;
  std::optional<Coordinator> coordinator_;
};

TEST_F(CoordinatorTest, WritesNothingUntilTheReleasesAreConfirmed) {
  options_.call_time = io_.now - 30ms;
  options_.is_standby_enabled = true;
  io_.blocked_operations = {"release host2"};
  AdvanceTime(99ms);
  EXPECT_THAT(io_.started_operations, ElementsAre("release host1", "release host2"));
  EXPECT_THAT(io_.release_batch_sizes, ElementsAre(2));
  AdvanceTime(1ms);
  EXPECT_EQ(io_.started_operations.back(), "bypass");
  io_.blocked_operations.clear();
  AdvanceTime(0s);
  EXPECT_EQ(io_.state.record.start_us(), 130'000);
}

TEST_F(CoordinatorTest, FinishesTheForkAfterTheLastExit) {
  AdvanceTime(0s);
  RecordExit(1, "");
  AdvanceTime(5s);
  EXPECT_EQ(io_.state.record.phase(), proto::ForkRecord::COMMITTED);
  EXPECT_EQ(io_.CountOperations("heartbeat host1"), 0);
  RecordExit(2, "");
  io_.blocked_operations = {"write record"};
  AdvanceTime(1s);
  EXPECT_EQ(io_.CountOperations("write record"), 1);
  io_.blocked_operations.clear();
  AdvanceTime(0s);
  EXPECT_EQ(io_.state.record.phase(), proto::ForkRecord::FINISHED);
}

TEST_F(CoordinatorTest, WritesOfTheRecordAndOfMembersNeverOverlap) {
  options_.is_standby_enabled = true;
  io_.blocked_operations = {"write record"};
  AdvanceTime(0s);
  io_.host_statuses = {{"host1", HostStatus::kCrashed}, {"host3", HostStatus::kCrashed}};
  AdvanceTime(1s);
  EXPECT_EQ(io_.CountOperations("write member"), 0);
  io_.blocked_operations = {"write member"};
  AdvanceTime(1s);
  EXPECT_EQ(io_.CountOperations("write member"), 1);
  EXPECT_EQ(io_.CountOperations("write record"), 1);
}

TEST_F(CoordinatorTest, FailsTheParentOnlyAfterItsGracePeriod) {
  options_.this_host = MakeTestHost(1);
  for (const HostStatus status :
       {HostStatus::kLeaseExpired, HostStatus::kUp, HostStatus::kLeaseExpired}) {
    io_.host_statuses["host0"] = status;
    AdvanceTime(5s);
    EXPECT_FALSE(IsFinal(GetMember(kParentId)));
  }
  AdvanceTime(200ms);
  EXPECT_EQ(GetMember(kParentId).failure_reason(), "host host0 lost: its lease expired");
}

class BlockedOperationTest : public CoordinatorTest,
                             public testing::WithParamInterface<std::string> {};

TEST_P(BlockedOperationTest, DelaysNoHeartbeat) {
  options_.is_standby_enabled = true;
  io_.blocked_operations = {GetParam()};
  AdvanceTime(0s);
  RecordExit(1, "crash");
  for (int interval_index = 0; interval_index < 8; ++interval_index) {
    const size_t previous_count = io_.CountOperations("heartbeat host2");
    AdvanceTime(1s);
    EXPECT_GT(io_.CountOperations("heartbeat host2"), previous_count);
  }
  EXPECT_GT(io_.CountOperations(GetParam()), 0);
}

TEST_P(BlockedOperationTest, IsRepeatedWithADelayIfItFailsAtOnce) {
  options_.is_standby_enabled = true;
  io_.operation_errors[GetParam()] = absl::UnavailableError("connection refused");
  AdvanceTime(0s);
  RecordExit(1, "crash");
  AdvanceTime(2s);
  EXPECT_THAT(io_.CountOperations(GetParam()), testing::AllOf(testing::Ge(1), testing::Le(11)));
}

INSTANTIATE_TEST_SUITE_P(Operations, BlockedOperationTest,
                         testing::Values("restart", "write member", "write record", "rank",
                                         "prepare host3", "release host3", "heartbeat host3"));

using CloneMonitorTest = CoordinatorTest;

TEST_F(CloneMonitorTest, HeartbeatCarriesOnlyUnacknowledgedChanges) {
  AdvanceTime(0s);
  io_.ChangeMember(1).set_barrier_count(1);
  AdvanceTime(800ms);
  EXPECT_EQ(io_.CountOperations("heartbeat host2"), 0);
  AdvanceTime(200ms);
  EXPECT_EQ(io_.last_updates["host2"].members_size(), 1);
  EXPECT_EQ(io_.last_updates["host2"].serialized_record(), "");
  AdvanceTime(1s);
  EXPECT_EQ(io_.last_updates["host2"].members_size(), 0);
}

TEST_F(CloneMonitorTest, KillDuringTheReleaseIsSentAtOnceAndLeavesTheExitToTheHost) {
  io_.blocked_operations = {"release host1"};
  AdvanceTime(10ms);
  io_.ChangeRecord().set_is_killed(true);
  AdvanceTime(10ms);
  io_.blocked_operations.clear();
  AdvanceTime(0s);
  EXPECT_EQ(io_.last_updates["host1"].serialized_record(), io_.state.record.SerializeAsString());
  EXPECT_FALSE(GetMember(1).has_exited());
}

TEST_F(CloneMonitorTest, ExitedCloneOfAKilledForkKeepsServingItsNestedFork) {
  io_.ChangeRecord().set_is_killed(true);
  io_.ChangeMember(1).set_state(proto::MemberRecord::SUCCEEDED);
  io_.ChangeMember(1).mutable_usage();
  AdvanceTime(5s);
  EXPECT_FALSE(GetMember(1).has_exited());
}

TEST_F(CloneMonitorTest, TakeoverAfterTheEndOfTheTaskQueueLeavesTheExitToTheHost) {
  io_.ChangeRecord().set_epoch(2);
  io_.ChangeRecord().set_is_killed(true);
  io_.ChangeRecord().set_kill_cause(proto::ForkRecord::TASK_QUEUE_ENDED);
  io_.ChangeRecord().set_stdout_is_result(true);
  AdvanceTime(30s);
  EXPECT_THAT(io_.release_batch_sizes, IsEmpty());
  EXPECT_THAT(io_.started_operations, testing::Contains("heartbeat host1"));
  EXPECT_FALSE(GetMember(1).has_exited());
}

TEST_F(CloneMonitorTest, KilledCloneIsNeverReleased) {
  io_.ChangeRecord().set_is_killed(true);
  AdvanceTime(0s);
  EXPECT_THAT(io_.release_batch_sizes, IsEmpty());
  EXPECT_EQ(GetMember(1).failure_reason(), kKilledReason);
}

TEST_F(CloneMonitorTest, HostIsLostOnlyWithoutBothLeaseAndResponse) {
  io_.blocked_operations = {"heartbeat host1"};
  AdvanceTime(1min);
  EXPECT_EQ(GetMember(1).attempt(), 1);
  io_.host_statuses["host1"] = HostStatus::kLeaseExpired;
  AdvanceTime(0s);
  EXPECT_THAT(ListEarlierReasons(1), ElementsAre("host host1 lost: its lease expired"));
}

TEST_F(CloneMonitorTest, ResponsiveHostWithoutALeaseIsLostAfterTenSeconds) {
  io_.host_statuses["host1"] = HostStatus::kLeaseExpired;
  AdvanceTime(9800ms);
  EXPECT_EQ(GetMember(1).attempt(), 1);
  AdvanceTime(200ms);
  EXPECT_EQ(GetMember(1).attempt(), 2);
}

TEST_F(CloneMonitorTest, ResponseTimeoutGrowsWithTheMedianLatency) {
  io_.blocked_operations = {"release host1", "release host2"};
  AdvanceTime(800ms);
  io_.blocked_operations = {"heartbeat host1", "heartbeat host2"};
  io_.host_statuses["host1"] = HostStatus::kLeaseExpired;
  AdvanceTime(200ms + 3s);
  EXPECT_EQ(GetMember(1).attempt(), 1);
  AdvanceTime(200ms);
  EXPECT_EQ(GetMember(1).attempt(), 2);
}

TEST_F(CloneMonitorTest, ResponseTimeoutDecidesAloneAfterAnElection) {
  io_.blocked_operations = {"heartbeat host1"};
  io_.last_election_time = io_.now + 500ms;
  AdvanceTime(1s);
  AdvanceTime(2800ms);
  EXPECT_EQ(GetMember(1).attempt(), 1);
  AdvanceTime(200ms);
  EXPECT_THAT(ListEarlierReasons(1), ElementsAre("host host1 lost: it does not answer"));
}

TEST_F(CloneMonitorTest, AttemptThatHasNeverRunIsNotCounted) {
  io_.state.record.set_max_attempts(1);
  io_.operation_errors["release host1"] = absl::NotFoundError("no process");
  AdvanceTime(1s);
  EXPECT_EQ(GetMember(1).attempt(), 2);
}

TEST_F(CloneMonitorTest, UnreleasedAttemptIsLostAfterARefusalOrTenSeconds) {
  io_.operation_errors["release host1"] = absl::NotFoundError("no process");
  io_.blocked_operations = {"release host2"};
  AdvanceTime(9800ms);
  EXPECT_THAT(ListEarlierReasons(1), ElementsAre("host host1 lost: no process"));
  io_.operation_errors.clear();
  EXPECT_EQ(GetMember(2).attempt(), 1);
  AdvanceTime(200ms);
  EXPECT_THAT(ListEarlierReasons(2), ElementsAre("host host2 lost: it does not answer"));
}

TEST_F(CloneMonitorTest, NewCoordinatorKeepsTheAttemptOnALeasedHostThatItCannotReach) {
  io_.ChangeRecord().set_epoch(2);
  io_.blocked_operations = {"release host1"};
  AdvanceTime(1min);
  EXPECT_EQ(GetMember(1).attempt(), 1);
  io_.host_statuses["host1"] = HostStatus::kLeaseExpired;
  AdvanceTime(1s);
  EXPECT_EQ(GetMember(1).attempt(), 2);
}

TEST_F(CloneMonitorTest, PingsBeforeATakeoverCountTowardsTheResponseTimeout) {
  earlier_calls_ = {{"host1", io_.now - 1s}};
  io_.blocked_operations = {"release host1"};
  io_.host_statuses["host1"] = HostStatus::kLeaseExpired;
  AdvanceTime(0s);
  EXPECT_EQ(GetMember(1).attempt(), 2);
}

TEST_F(CloneMonitorTest, ExitOfADaemonEndsTheAttemptAtOnceAndOnlyAShutdownPreemptsIt) {
  AdvanceTime(0s);
  io_.host_statuses = {{"host1", HostStatus::kShutDown}, {"host2", HostStatus::kCrashed}};
  AdvanceTime(0s);
  ASSERT_THAT(ListEarlierReasons(1), ElementsAre("host host1 lost: its daemon was shut down"));
  ASSERT_THAT(ListEarlierReasons(2), ElementsAre(testing::HasSubstr("has restarted")));
  EXPECT_TRUE(GetMember(1).earlier_attempts(0).is_preempted());
  EXPECT_FALSE(GetMember(2).earlier_attempts(0).is_preempted());
}

using RestartSchedulerTest = CoordinatorTest;

TEST_F(RestartSchedulerTest, ReleasesTheCloneOnAnotherHostAfterItsAssignment) {
  RecordExit(1, "crash");
  AdvanceTime(0s);
  EXPECT_EQ(GetMember(1).host().name(), "host3");
  EXPECT_EQ(io_.last_releases["host3"].attempt(), 2);
  EXPECT_GT(io_.last_releases["host3"].assignment_revision(), io_.last_restart.known_revision);
}

TEST_F(RestartSchedulerTest, LastAttemptOfAnElasticCloneAvoidsItsFailedHostsIfItCan) {
  for (const int host_count : {5, 4}) {
    io_.state = MakeCommittedState(/*clone_count=*/2);
    io_.state.record.set_is_elastic(true);
    io_.host_count = host_count;
    coordinator_.reset();
    for (int attempt = 1; attempt < 3; ++attempt) {
      RecordExit(1, "exited with status 1");
      AdvanceTime(1s);
    }
    EXPECT_EQ(io_.last_restart.placement.excluded_hosts.contains("host1"), host_count == 5);
    EXPECT_EQ(GetMember(1).host().name() == "host4", host_count == 5);
  }
}

TEST_F(RestartSchedulerTest, ClonesThatAreLostTogetherShareOneRound) {
  constexpr int kCloneCount = 40;
  io_.state = MakeCommittedState(kCloneCount);
  io_.host_count = 2 * kCloneCount + 1;
  AdvanceTime(0s);
  for (const auto& host : io_.state.record.clone_hosts()) {
    io_.host_statuses[host.name()] = HostStatus::kCrashed;
  }
  io_.blocked_operations = {"write member"};
  AdvanceTime(1s);
  EXPECT_EQ(io_.CountOperations("write member"), RecordWriter::kMaxPendingWriteCount);
  io_.blocked_operations.clear();
  AdvanceTime(0s);
  EXPECT_EQ(io_.CountOperations("restart"), 1);
  EXPECT_EQ(io_.last_releases.size(), 2 * kCloneCount);
}

TEST_F(RestartSchedulerTest, AbortedAssignmentIsRepeatedWithoutAnotherRestore) {
  RecordExit(1, "crash");
  io_.blocked_operations = {"write member"};
  AdvanceTime(0s);
  io_.ChangeRecord();
  io_.blocked_operations.clear();
  AdvanceTime(0s);
  EXPECT_EQ(GetMember(1).host().name(), "host3");
  EXPECT_EQ(io_.CountOperations("restart"), 1);
  EXPECT_EQ(io_.CountOperations("cancel host3"), 0);
}

TEST_F(RestartSchedulerTest, KeepsAReservationWhoseAssignmentHasAnUnknownOutcome) {
  RecordExit(1, "crash");
  io_.blocked_operations = {"write member"};
  AdvanceTime(4s);
  EXPECT_EQ(io_.CountOperations("restart"), 2);
  EXPECT_EQ(io_.CountOperations("cancel host3"), 0);
}

TEST_F(RestartSchedulerTest, KillDuringTheRestoreCancelsTheReservation) {
  RecordExit(1, "crash");
  io_.blocked_operations = {"restart"};
  AdvanceTime(0s);
  io_.ChangeRecord().set_is_killed(true);
  io_.blocked_operations.clear();
  AdvanceTime(0s);
  EXPECT_EQ(GetMember(1).failure_reason(), kKilledReason);
  EXPECT_EQ(io_.CountOperations("cancel host3"), 1);
}

TEST_F(RestartSchedulerTest, CloneWaitsForCapacityUntilTheRestartTimeout) {
  io_.host_count = 1;
  io_.ChangeRecord().set_source_loss_reason("host0 has exited");
  io_.state.record.clear_memory_servers();
  RecordExit(1, "crash");
  AdvanceTime(options_.restart_timeout);
  EXPECT_FALSE(IsFinal(GetMember(1)));
  AdvanceTime(1s);
  EXPECT_EQ(GetMember(1).failure_reason(), "no host could restart the clone: the pool is full");
}

TEST_F(RestartSchedulerTest, OutageOfEtcdDoesNotCountAgainstTheRestartTimeout) {
  io_.operation_errors["restart"] = absl::UnavailableError("etcd is unavailable");
  RecordExit(1, "crash");
  AdvanceTime(2 * options_.restart_timeout);
  io_.operation_errors.clear();
  AdvanceTime(1s);
  EXPECT_TRUE(GetMember(1).has_host());
}

TEST_F(RestartSchedulerTest, RestoreTimeoutGrowsWhileRestoresTimeOut) {
  io_.blocked_operations = {"restart"};
  RecordExit(1, "crash");
  AdvanceTime(12s);
  EXPECT_GT(io_.last_restart.deadline, io_.now + 6s);
}

TEST_F(RestartSchedulerTest, RestoresThatGetNoPagesEndEarlyAfterTheSourceIsLost) {
  options_.this_host = MakeTestHost(2);
  io_.host_statuses["host0"] = HostStatus::kShutDown;
  io_.blocked_operations = {"restart"};
  RecordExit(1, "crash");
  AdvanceTime(10s);
  EXPECT_EQ(GetMember(1).failure_reason(),
            "page source lost: no host could restart the clone; the last memory server was host0, "
            "and its daemon was shut down");
  EXPECT_FALSE(IsFinal(GetMember(2)));
}

class StandbySelectorTest : public CoordinatorTest {
 protected:
  StandbySelectorTest() {
    options_.this_host = MakeTestHost(2);
    options_.is_standby_enabled = true;
  }
};

TEST_F(StandbySelectorTest, AsksHostsWithoutACloneFirstAndSkipsThoseThatFail) {
  io_.blocked_operations = {"prepare host3"};
  io_.operation_errors["prepare host4"] = absl::ResourceExhaustedError("short of memory");
  AdvanceTime(1min);
  EXPECT_THAT(ListServerNames(), ElementsAre("host0", "host5"));
  EXPECT_EQ(io_.CountOperations("rank"), 1);
}

TEST_F(StandbySelectorTest, ForkWithoutAStandbyAsksNoHost) {
  io_.ChangeRecord().set_is_standby_disabled(true);
  AdvanceTime(1min);
  EXPECT_EQ(io_.CountOperations("rank"), 0);
}

TEST_F(StandbySelectorTest, SearchIntervalDoublesWhileNoHostIsAvailable) {
  io_.host_count = 1;
  AdvanceTime(1s + 2s + 4s + 8s + 15s);
  EXPECT_EQ(io_.CountOperations("rank"), 5);
}

TEST_F(StandbySelectorTest, NewStandbyAvoidsTheHostOfAConcurrentRestart) {
  AdvanceTime(0s);
  io_.host_statuses = {{"host1", HostStatus::kCrashed}, {"host3", HostStatus::kLeaseExpired}};
  AdvanceTime(0s);
  EXPECT_EQ(GetMember(1).host().name(), "host4");
  EXPECT_THAT(ListServerNames(), ElementsAre("host0", "host5"));
}

TEST_F(StandbySelectorTest, RestartWaitsUntilThisHostIsListedAsTheStandby) {
  io_.host_count = 3;
  io_.operation_errors["prepare host1"] = absl::ResourceExhaustedError("short of memory");
  io_.blocked_operations = {"prepare host2"};
  AdvanceTime(0s);
  RecordExit(1, "crash");
  io_.blocked_operations.clear();
  AdvanceTime(0s);
  EXPECT_EQ(io_.last_restart.group.servers_size(), 2);
}

TEST_F(StandbySelectorTest, OnlyCompleteCopyStaysListedUntilItsDaemonHasExited) {
  io_.host_count = 1;
  io_.host_statuses["host0"] = HostStatus::kLeaseExpired;
  AdvanceTime(1min);
  EXPECT_THAT(ListServerNames(), ElementsAre("host0"));
  EXPECT_EQ(io_.state.record.source_loss_reason(), "");
  io_.host_statuses["host0"] = HostStatus::kCrashed;
  AdvanceTime(1min);
  EXPECT_THAT(ListServerNames(), IsEmpty());
  EXPECT_THAT(io_.state.record.source_loss_reason(), testing::HasSubstr("was host0"));
}

TEST_F(StandbySelectorTest, CompleteStandbyPrecedesAnOlderOneThatIsStillFilling) {
  AdvanceTime(0s);
  io_.host_statuses["host0"] = HostStatus::kLeaseExpired;
  AdvanceTime(1s);
  ASSERT_THAT(ListServerNames(), ElementsAre("host0", "host3", "host4"));
  io_.ChangeRecord().add_complete_server_names("host4");
  AdvanceTime(1s);
  EXPECT_THAT(ListServerNames(), ElementsAre("host4", "host3"));
}

TEST_F(StandbySelectorTest, SourceIsLostOnlyWhileNoStandbyIsComplete) {
  AdvanceTime(0s);
  io_.host_statuses["host0"] = HostStatus::kShutDown;
  AdvanceTime(0s);
  EXPECT_NE(io_.state.record.source_loss_reason(), "");
  io_.ChangeRecord().add_complete_server_names("host3");
  AdvanceTime(0s);
  EXPECT_EQ(io_.state.record.source_loss_reason(), "");
  EXPECT_THAT(ListServerNames(), ElementsAre("host3", "host4"));
}

}  // namespace
}  // namespace flockfork
