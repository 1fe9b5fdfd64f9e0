#include "store/fork_store.h"

#include <absl/synchronization/mutex.h>
#include <gmock/gmock.h>

#include "base/parallel.h"
#include "store/etcd/etcd_requests.h"
#include "store/fork_catalog.h"
#include "store/queue_store.h"
#include "store/schema.h"
#include "store/takeover_revocation.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

using absl::StatusCode;
using proto::ForkRecord;
using proto::MemberRecord;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

class ForkStoreTest : public ::testing::Test {
 protected:
  int64_t CreateFork(const ForkRecord& record, int64_t lease_id = 0) {
    return GetValue(store_.WriteRecord(record, 0, lease_id, deadline_));
  }
  ForkState ReadFork() { return GetValue(store_.ReadFork("f", deadline_)); }

  static MemberRecord MakeSucceededClone() {
    MemberRecord member;
    member.set_state(MemberRecord::SUCCEEDED);
    member.mutable_result()->add_replica_hosts("host1");
    return member;
  }

  TestEtcd etcd_;
  ForkStore store_{etcd_.GetClient()};
  ForkCatalog catalog_{etcd_.GetClient()};
  const TimePoint deadline_ = GetTestDeadline();
};

TEST_F(ForkStoreTest, QueueSampleOmitsGrantedEntriesAndTheExcludedFork) {
  for (const std::string fork_id : {"excluded", "granted", "waiting"}) {
    proto::QueueEntry entry;
    entry.set_fork_id(fork_id);
    if (fork_id == "granted") entry.mutable_grant()->add_hosts();
    GetValue(RunOperations(etcd_.GetClient(),
                           {MakePut(GetQueueEntryKey({}, fork_id, 1), EncodeRecord(entry))},
                           deadline_));
  }
  const QueueSample sample =
      GetValue(QueueStore(etcd_.GetClient()).SampleEntries("excluded", deadline_));
  EXPECT_FALSE(sample.is_partial);
  EXPECT_THAT(sample.waiting_fork_ids, UnorderedElementsAre("waiting"));
}

TEST_F(ForkStoreTest, MembersWithoutKeysRunAttemptOneOnTheListedHosts) {
  const int64_t revision = CreateFork(MakeTestRecord("f", 2));
  const ForkState state = ReadFork();
  EXPECT_EQ(state.record_revision, revision);
  ASSERT_EQ(state.members.size(), 3);
  EXPECT_EQ(state.members[0].host().name(), "host0");
  EXPECT_EQ(state.members[2].host().name(), "host2");
  EXPECT_EQ(state.members[2].attempt(), 1);
  EXPECT_EQ(state.GetOverallState(), proto::ForkSummary::RUNNING);
  EXPECT_EQ(store_.ReadMember("f", 3, deadline_).status().code(), StatusCode::kOutOfRange);
}

TEST_F(ForkStoreTest, UnknownAndMalformedForkIdsAreNotFound) {
  CreateFork(MakeTestRecord("ff", 1));
  for (const char* fork_id : {"f", "", "ff/", "../ff"}) {
    EXPECT_EQ(store_.ReadFork(fork_id, deadline_).status().code(), StatusCode::kNotFound);
  }
  EXPECT_EQ(store_.WriteMember("f", 1, {}, 0, 0, deadline_).status().code(), StatusCode::kNotFound);
}

TEST_F(ForkStoreTest, StaleRevisionsAbortWrites) {
  const ForkRecord record = MakeTestRecord("f", 1);
  const int64_t first_revision = CreateFork(record);
  EXPECT_EQ(store_.WriteRecord(record, 0, 0, deadline_).status().code(), StatusCode::kAborted);
  const int64_t second_revision =
      GetValue(store_.WriteRecord(record, first_revision, 0, deadline_));
  EXPECT_EQ(store_.WriteMember("f", 1, {}, 0, first_revision, deadline_).status().code(),
            StatusCode::kAborted);
  ASSERT_OK(store_.WriteMember("f", 1, {}, 0, second_revision, deadline_).status());
  EXPECT_EQ(store_.WriteMember("f", 1, {}, 0, 0, deadline_).status().code(), StatusCode::kAborted);
}

TEST_F(ForkStoreTest, AddsNoCloneAfterEveryCloneIsFinal) {
  CreateFork(MakeTestRecord("f", 1));
  ASSERT_OK(store_.ReplaceRecord(ReadFork(), MakeTestRecord("f", 2), deadline_));
  const ForkState stale_state = ReadFork();
  ASSERT_OK(store_.FailRunningClones(MakeTestRecord("f", 1), "crashed", deadline_).status());
  for (const ForkState& state : {stale_state, ReadFork()}) {
    EXPECT_EQ(store_.ReplaceRecord(state, MakeTestRecord("f", 3), deadline_).code(),
              StatusCode::kAborted);
  }
  ASSERT_OK(store_.ReplaceRecord(stale_state, MakeTestRecord("f", 2), deadline_));
}

TEST_F(ForkStoreTest, TaskOutcomeDoesNotChangeAStateThatBecomesFinalDuringTheUpdate) {
  CreateFork(MakeTestRecord("f", 2));
  const auto set_outcome = [this](ForkRecord& record) {
    EXPECT_OK(store_.FailRunningClones(MakeTestRecord("f", 1), "crashed", deadline_).status());
    record.set_task_outcome(ForkRecord::TASKS_COMPLETE);
    return true;
  };
  EXPECT_EQ(store_.UpdateRecord("f", set_outcome, deadline_).status().code(), StatusCode::kAborted);
  EXPECT_EQ(ReadFork().GetOverallState(), proto::ForkSummary::FAILED);
}

TEST_F(ForkStoreTest, FinishedTasksLeaveOnlyAForkWithAFailedCloneUndecided) {
  const auto set_outcome = [this](const std::string& fork_id, ForkRecord::TaskOutcome outcome) {
    const auto mutate = [outcome](ForkRecord& record) {
      record.set_task_outcome(outcome);
      return true;
    };
    store_.UpdateRecord(fork_id, mutate, deadline_).IgnoreError();
    return GetValue(store_.ReadFork(fork_id, deadline_)).GetOverallState();
  };
  for (const char* fork_id : {"f", "a"}) {
    CreateFork(MakeTestRecord(fork_id, 1));
    EXPECT_EQ(set_outcome(fork_id, ForkRecord::TASKS_FINISHED), proto::ForkSummary::RUNNING);
  }
  EXPECT_EQ(GetValue(store_.FailRunningClones(MakeTestRecord("f", 1), "crashed", deadline_))
                .GetOverallState(),
            proto::ForkSummary::RUNNING);
  EXPECT_EQ(set_outcome("f", ForkRecord::NO_TASK_OUTCOME), proto::ForkSummary::FAILED);
  EXPECT_EQ(set_outcome("f", ForkRecord::TASKS_FINISHED), proto::ForkSummary::FAILED);

  ASSERT_OK(store_.WriteMember("a", 1, MakeSucceededClone(), 0, 0, deadline_).status());
  EXPECT_EQ(set_outcome("a", ForkRecord::AWAITING_OWNER), proto::ForkSummary::SUCCEEDED);
  EXPECT_EQ(set_outcome("a", ForkRecord::NO_TASK_OUTCOME), proto::ForkSummary::SUCCEEDED);
}

TEST_F(ForkStoreTest, ConcurrentUpdatesAllTakeEffect) {
  CreateFork(MakeTestRecord("f", 1));
  const auto set_bit = [](size_t index, const ForkRecord&, MemberRecord& member) {
    if ((member.barrier_count() >> index & 1) != 0) return false;
    member.set_barrier_count(member.barrier_count() | uint64_t{1} << index);
    return true;
  };
  RunInParallel(16, 8, [&](size_t index) {
    EXPECT_OK(store_.UpdateMember("f", 1, std::bind_front(set_bit, index), deadline_).status());
  });
  EXPECT_EQ(ReadFork().members[1].barrier_count(), 0xffff);
}

TEST_F(ForkStoreTest, CoordinatorKeyEndsWithItsLease) {
  const int64_t lease_id = GetValue(etcd_.GetClient().GrantLease(600s, deadline_));
  const int64_t revision = CreateFork(MakeTestRecord("f", 1), lease_id);
  EXPECT_TRUE(ReadFork().has_coordinator);
  ASSERT_OK(etcd_.GetClient().RevokeLease(lease_id, deadline_));
  EXPECT_FALSE(ReadFork().has_coordinator);
  EXPECT_EQ(
      store_.WriteRecord(MakeTestRecord("f", 1), revision, lease_id, deadline_).status().code(),
      StatusCode::kFailedPrecondition);
  EXPECT_EQ(ReadFork().record_revision, revision);
}

TEST_F(ForkStoreTest, KillFailsTheRunningClonesOfTheLargestFork) {
  CreateFork(MakeTestRecord("f", 256));
  ASSERT_OK(store_.WriteMember("f", 7, MakeSucceededClone(), 0, 0, deadline_).status());
  ASSERT_OK(store_.KillFork("f", deadline_));
  const ForkState state = ReadFork();
  EXPECT_TRUE(state.record.is_killed());
  EXPECT_EQ(state.CountClones(MemberRecord::FAILED), 255);
  EXPECT_EQ(state.members[7].state(), MemberRecord::SUCCEEDED);
  EXPECT_EQ(state.members[256].failure_reason(), "killed");
}

TEST_F(ForkStoreTest, KillSplitsRecordsThatExceedTheRequestSizeLimit) {
  constexpr uint32_t kCloneCount = 100;
  CreateFork(MakeTestRecord("f", kCloneCount));
  MemberRecord member = ReadFork().members[1];
  for (int attempt = 1; attempt < 100; ++attempt) {
    member.add_earlier_attempts()->set_failure_reason(std::string(200, 'x'));
  }
  for (uint32_t clone_id = 1; clone_id <= kCloneCount; ++clone_id) {
    ASSERT_OK(store_.WriteMember("f", clone_id, member, 0, 0, deadline_).status());
  }
  ASSERT_OK(store_.KillFork("f", deadline_));
  EXPECT_EQ(ReadFork().CountClones(MemberRecord::FAILED), kCloneCount);
}

TEST_F(ForkStoreTest, KillPreventsTheCommitOfAPreparingFork) {
  ForkRecord record = MakeTestRecord("f", 0);
  record.set_phase(ForkRecord::PREPARING);
  const int64_t revision = CreateFork(record);
  ASSERT_OK(store_.KillFork("f", deadline_));
  EXPECT_EQ(store_.WriteRecord(MakeTestRecord("f", 1), revision, 0, deadline_).status().code(),
            StatusCode::kAborted);
  EXPECT_EQ(ReadFork().record.phase(), ForkRecord::ABORTED);
}

TEST_F(ForkStoreTest, ListingsFollowThePhase) {
  ForkRecord record = MakeTestRecord("f", 1);
  record.set_command("program\xff argument");  // Not UTF-8.
  const int64_t revision = CreateFork(record);
  CreateFork(MakeTestRecord("e", 2));
  const auto active_forks = GetValue(store_.ReadPoolActivity(/*affinity_key=*/0, deadline_)).forks;
  ASSERT_EQ(active_forks.size(), 2);
  EXPECT_THAT(active_forks[0].clone_host_names(), UnorderedElementsAre("host1", "host2"));
  EXPECT_THAT(active_forks[1].clone_host_names(), UnorderedElementsAre("host1"));

  ASSERT_OK(store_.WriteMember("f", 1, MakeSucceededClone(), 0, 0, deadline_).status());
  record.set_phase(ForkRecord::FINISHED);
  ASSERT_OK(store_.WriteRecord(record, revision, 0, deadline_).status());
  const auto summaries = GetValue(catalog_.ListSummaries(deadline_));
  ASSERT_EQ(summaries.size(), 2);
  EXPECT_EQ(summaries[0].state(), proto::ForkSummary::RUNNING);
  EXPECT_EQ(summaries[1].state(), proto::ForkSummary::SUCCEEDED);
  EXPECT_EQ(summaries[1].program(), "program\xff");
  EXPECT_EQ(GetValue(catalog_.ReadActiveForks(deadline_)).size(), 1);
}

TEST_F(ForkStoreTest, WatchReportsCreationChangeAndRemoval) {
  struct {
    absl::Mutex mutex;
    ForkState state ABSL_GUARDED_BY(mutex);
  } observed;
  const auto watch = store_.WatchFork("f", [&](const ForkState& state) {
    const absl::MutexLock lock(&observed.mutex);
    observed.state = state;
  });
  const auto wait_for_state = [&](const std::function<bool(const ForkState&)>& predicate) {
    return WaitUntil([&] {
      const absl::MutexLock lock(&observed.mutex);
      return predicate(observed.state);
    });
  };
  ASSERT_TRUE(wait_for_state(
      [](const ForkState& latest) { return latest.revision != 0 && !latest.is_removed; }));
  CreateFork(MakeTestRecord("f", 2));
  ASSERT_OK(store_.WriteMember("f", 2, MakeSucceededClone(), 0, 0, deadline_).status());
  ASSERT_TRUE(wait_for_state(
      [](const ForkState& latest) { return latest.CountClones(MemberRecord::SUCCEEDED) == 1; }));
  GetValue(catalog_.DeleteFork(ReadFork(), deadline_));
  EXPECT_TRUE(wait_for_state([](const ForkState& latest) { return latest.is_removed; }));
  const auto entries = GetValue(ReadAllEntries(etcd_.GetClient(), "/", deadline_));
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].key(), "/flockfork/tombstones/f");
}

TEST_F(ForkStoreTest, CountsThePreferredHostsOfAForkThatIsPreparing) {
  ForkRecord record = MakeTestRecord("f", 0);
  record.set_phase(ForkRecord::PREPARING);
  record.add_preferred_host_names("host7");
  CreateFork(record);
  ASSERT_TRUE(WaitUntil([&] {
    return !GetValue(store_.ReadPoolActivity(/*affinity_key=*/0, deadline_)).forks.empty();
  }));
  EXPECT_THAT(GetValue(store_.ReadPoolActivity(/*affinity_key=*/0, deadline_))
                  .forks.at(0)
                  .clone_host_names(),
              testing::UnorderedElementsAre("host7"));
}

TEST_F(ForkStoreTest, UpdateOfAKnownMemberLosesNoLaterWrite) {
  CreateFork(MakeTestRecord("f", 1));
  const ForkState known = ReadFork();
  const auto count_barrier = [](const ForkRecord&, MemberRecord& member) {
    member.set_barrier_count(member.barrier_count() + 1);
    return true;
  };
  ASSERT_OK(store_.UpdateKnownMember("f", known, 1, count_barrier, deadline_).status());
  ASSERT_OK(store_.UpdateKnownMember("f", known, 1, count_barrier, deadline_).status());
  EXPECT_EQ(ReadFork().members[1].barrier_count(), 2);
}

TEST_F(ForkStoreTest, NamesBothFormatVersionsOnAMismatch) {
  ForkRecord record = MakeTestRecord("f", 1);
  record.set_format_version(2);
  GetValue(RunOperations(etcd_.GetClient(),
                         {MakePut(GetRecordKey("f"), record.SerializeAsString())}, deadline_));
  EXPECT_THAT(store_.ReadFork("f", deadline_).status().ToString(),
              HasSubstr("has format version 2, but this flockforkd reads version 1"));
}

TEST_F(ForkStoreTest, LateCreationDoesNotRecreateARemovedFork) {
  CreateFork(MakeTestRecord("f", 1));
  GetValue(catalog_.DeleteFork(ReadFork(), deadline_));
  EXPECT_FALSE(store_.WriteRecord(MakeTestRecord("f", 1), 0, 0, deadline_).ok());
  EXPECT_EQ(store_.ReadFork("f", deadline_).status().code(), StatusCode::kNotFound);

  EXPECT_OK(catalog_.TrimTombstones(/*max_count=*/0, deadline_));
  const auto client_without_revision = etcd_.CreateClient();
  EXPECT_OK(ForkStore(*client_without_revision)
                .WriteRecord(MakeTestRecord("e", 1), 0, 0, deadline_)
                .status());
}

TEST_F(ForkStoreTest, RevokedTakeoverLeavesNoCoordinatorInEitherOrder) {
  const int64_t lease_id = GetValue(etcd_.GetClient().GrantLease(600s, deadline_));
  ForkRecord record = MakeTestRecord("f", 1);
  const int64_t revision = CreateFork(record);
  record.set_epoch(2);
  record.mutable_coordinator()->set_name("host1");
  EXPECT_OK(RevokeTakeover(store_, "f", record.coordinator(), 2, deadline_));
  EXPECT_EQ(store_.WriteRecord(record, revision, lease_id, deadline_).status().code(),
            StatusCode::kAborted);

  GetValue(store_.WriteRecord(record, ReadFork().record_revision, lease_id, deadline_));
  EXPECT_OK(RevokeTakeover(store_, "f", record.parent_host(), 2, deadline_));
  EXPECT_TRUE(ReadFork().has_coordinator);
  EXPECT_OK(RevokeTakeover(store_, "f", record.coordinator(), 2, deadline_));
  EXPECT_FALSE(ReadFork().has_coordinator);
}

TEST_F(ForkStoreTest, OperationsAndSnapshotsExceedOneRequest) {
  std::vector<etcd::Operation> puts(12);
  for (size_t index = 0; index < puts.size(); ++index) {
    puts[index] = MakePut(absl::StrCat("/a/", index), std::string(600 << 10, 'x'));
  }
  EXPECT_OK(RunOperations(etcd_.GetClient(), puts, deadline_).status());
  EXPECT_EQ(GetValue(ReadPrefixSnapshot(etcd_.GetClient(), "/a/", 5, 60s)).entries_size(), 12);
}

}  // namespace
}  // namespace flockfork
