#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "admin/host_listing.h"
#include "admin/testing/admin_fixture.h"
#include "base/text_file.h"
#include "maintenance/disk_audit.h"
#include "maintenance/fork_reaper.h"
#include "maintenance/replica_repair.h"
#include "maintenance/retention.h"
#include "results/replica_file.h"
#include "results/result_removal.h"
#include "store/etcd/etcd_requests.h"
#include "store/host_catalog.h"
#include "store/schema.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;
using proto::ForkRecord;
using ::testing::AnyOf;
using ::testing::ElementsAre;

constexpr int64_t kHourUs = int64_t{3600} * 1'000'000;

class JanitorTest : public AdminFixture {
 protected:
  absl::Status AuditDisk(int index) {
    const HostContext context = GetContext(index);
    return DiskAudit(context).RunPass({});
  }

  void AgeFiles(int index) {
    for (const auto& entry : fs::recursive_directory_iterator(GetDataPath(index))) {
      fs::last_write_time(entry, fs::file_time_type::clock::now() - 2 * DiskAudit::kMinOrphanAge);
    }
  }

  bool IsQuarantined(int index, const proto::ResultRecord& record) {
    return fs::exists(GetDataPath(index) / "quarantine/f" /
                      GetReplicaPath(index, record).filename());
  }

  std::vector<std::string> ListForkIds() {
    std::vector<std::string> fork_ids;
    for (const auto& fork : GetValue(catalog_.ListSummaries(GetTestDeadline()))) {
      fork_ids.push_back(fork.fork_id());
    }
    return fork_ids;
  }

  // Runs the first step of a move of the committed result from host1, and returns its target.
  int CopyResult() {
    CreateFork(MakeTestRecord("f", 1));
    result_ = MakeResultReference("f", 1, CommitResult());
    target_ =
        GetValue(placement_.CopyToTarget(result_, "host1", ReplicaPlacement::MoveReason::kDrain));
    return target_.host_name == "host0" ? 0 : 3;
  }

  const HostContext context_ = GetContext(0);
  ReplicaPlacement placement_{etcd_.GetClient(), context_.MakeReplicaClient(), {}};
  proto::ResultReference result_;
  MoveTarget target_;
  ForkCatalog catalog_{etcd_.GetClient()};
  const TimePoint start_ = Clock::now();
};

TEST_F(JanitorTest, ReaperEndsAbandonedForksInEachPhaseAndKeepsResults) {
  ForkRecord preparing = MakeTestRecord("a", 0);
  preparing.set_phase(ForkRecord::PREPARING);
  CreateFork(preparing);
  CreateFork(MakeTestRecord("f", 2));
  CommitResult();
  const int64_t lease_id = GetValue(etcd_.GetClient().GrantLease(600s, GetTestDeadline()));
  GetValue(store_.WriteRecord(MakeTestRecord("c", 1), 0, lease_id, GetTestDeadline()));

  ForkReaper reaper(context_);
  ASSERT_OK(reaper.RunPass(start_));
  ASSERT_OK(reaper.RunPass(start_ + ForkReaper::kAbandonedTimeout - 1s));
  EXPECT_EQ(GetValue(catalog_.ReadActiveForks(GetTestDeadline())).size(), 3);
  ASSERT_OK(reaper.RunPass(start_ + ForkReaper::kAbandonedTimeout));

  EXPECT_EQ(GetValue(catalog_.ReadActiveForks(GetTestDeadline())).at(0).record.fork_id(), "c");
  EXPECT_EQ(GetValue(store_.ReadFork("a", GetTestDeadline())).record.phase(), ForkRecord::ABORTED);
  const ForkState state = ReadFork();
  EXPECT_EQ(state.record.phase(), ForkRecord::FINISHED);
  EXPECT_TRUE(state.members[1].has_result());
  EXPECT_EQ(state.members[2].failure_reason(), "every host of the fork was lost");
}

TEST_F(JanitorTest, ReaperWaitsLongerWhileAParticipantCanTakeOver) {
  ForkRecord record = MakeTestRecord("f", 1);
  *record.mutable_clone_hosts(0) = GetHost(1).registry->GetHost();
  CreateFork(record);
  ForkReaper reaper(context_);
  ASSERT_OK(reaper.RunPass(start_));
  ASSERT_OK(reaper.RunPass(start_ + ForkReaper::kAbandonedTimeout));
  EXPECT_EQ(ReadFork().record.phase(), ForkRecord::COMMITTED);
  ASSERT_OK(reaper.RunPass(start_ + ForkReaper::kTakeoverTimeout));
  EXPECT_EQ(ReadFork().record.phase(), ForkRecord::FINISHED);
}

TEST_F(JanitorTest, RepairReplacesAHostThatStaysDownAndTheAuditDeletesItsOldCopy) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord original = CommitResult();
  ASSERT_OK(AuditDisk(1));
  StopHost(1);
  ReplicaRepair repair(context_);
  ASSERT_OK(repair.RunPass(start_, {}));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre("host1", "host2"));
  ASSERT_OK(repair.RunPass(start_ + ReplicaRepair::kDownTimeout, {}));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre(AnyOf("host0", "host3"), "host2"));
  StopHost(2);
  EXPECT_TRUE(GetValue(ReadResult(0, ReadResultRecord())) == text_);

  StartHost(1);
  AgeFiles(1);
  EXPECT_TRUE(absl::IsUnavailable(AuditDisk(1)));
  EXPECT_TRUE(fs::exists(GetReplicaPath(1, original)));  // Only one other host has proved its copy.
  StartHost(2);
  ASSERT_OK(AuditDisk(1));
  EXPECT_FALSE(fs::exists(GetReplicaPath(1, original)));
}

TEST_F(JanitorTest, AuditKeepsACopyThatHasArrivedSinceItsListing) {
  CreateFork(MakeTestRecord("f", 2));
  const proto::ResultRecord original = CommitResult();
  const proto::MemberRecord original_clone = ReadFork().members[1];
  StopHost(1);
  ReplicaRepair repair(context_);
  ASSERT_OK(repair.RunPass(start_, {}));
  ASSERT_OK(repair.RunPass(start_ + ReplicaRepair::kDownTimeout, {}));
  StartHost(1);

  // A lease on a listed replica stops the audit between its listing and its deletions.
  const fs::path surplus_path = GetReplicaPath(1, original);
  const fs::path listed_path =
      surplus_path.parent_path() / GetReplicaFileName(2, original.digest());
  fs::copy_file(surplus_path, listed_path);
  GetValue(store_.WriteMember("f", 2, original_clone, 0, 0, GetTestDeadline()));
  AgeFiles(1);
  UniqueFd lease(open(listed_path.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(fcntl(lease.Get(), F_SETSIG, SIGURG), 0);
  ASSERT_EQ(fcntl(lease.Get(), F_SETLEASE, F_WRLCK), 0);
  auto audit = std::async(std::launch::async, [this] { return AuditDisk(1); });
  while (fcntl(lease.Get(), F_GETLEASE) == F_WRLCK) {
    ASSERT_EQ(audit.wait_for(1ms), std::future_status::timeout);
  }
  fs::last_write_time(surplus_path, fs::file_time_type::clock::now());
  lease.Reset();
  audit.get().IgnoreError();  // A scrub refuses the listed file, which is a copy.
  EXPECT_TRUE(fs::exists(surplus_path));
}

TEST_F(JanitorTest, StalledMoveDoesNotListACopyThatAnAuditHasDeleted) {
  const int target_index = CopyResult();
  AgeFiles(target_index);
  ASSERT_OK(AuditDisk(target_index));
  EXPECT_TRUE(absl::IsDataLoss(placement_.ReplaceHost(result_, "host1", target_)));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre("host1", "host2"));
}

TEST_F(JanitorTest, DelayedWriteOfAMoveFailsOnceAnAuditHasDeletedItsCopy) {
  const int target_index = CopyResult();
  ForkState state = ReadFork();
  const auto condition = GetValue(placement_.CheckTarget(result_, target_));
  AgeFiles(target_index);
  ASSERT_OK(AuditDisk(target_index));
  ASSERT_FALSE(fs::exists(GetReplicaPath(target_index, result_.record())));
  state.members[1].mutable_result()->set_replica_hosts(0, target_.host_name);
  const auto revision = store_.WriteMember("f", 1, state.members[1], state.member_revisions[1],
                                           state.record_revision, GetTestDeadline(), condition);
  EXPECT_TRUE(absl::IsAborted(revision.status()));
}

TEST_F(JanitorTest, CheckOfAMoveCancelsADeletionThatHasPassedItsFence) {
  const int target_index = CopyResult();
  const fs::path path = GetReplicaPath(target_index, result_.record());
  const auto check_target = [&] { return placement_.CheckTarget(result_, target_).ok(); };
  ASSERT_OK(GetHost(target_index).directory->DeleteFileIf("f", path.filename(), check_target));
  ASSERT_OK(placement_.ReplaceHost(result_, "host1", target_));
  EXPECT_TRUE(fs::exists(path));
}

TEST_F(JanitorTest, MoveDoesNotListAHostWhoseDrainHasStartedSinceItsCopy) {
  CopyResult();
  const ForkState state = ReadFork();
  const auto condition = GetValue(placement_.CheckTarget(result_, target_));
  ASSERT_OK(HostCatalog(etcd_.GetClient()).SetDraining(target_.host_name, true, GetTestDeadline()));
  const auto revision = store_.WriteMember("f", 1, state.members[1], state.member_revisions[1],
                                           state.record_revision, GetTestDeadline(), condition);
  EXPECT_TRUE(absl::IsAborted(revision.status()));
  EXPECT_TRUE(absl::IsAborted(placement_.ReplaceHost(result_, "host1", target_)));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre("host1", "host2"));
}

TEST_F(JanitorTest, RepairKeepsTheLedgerWhileBothHostsAreDown) {
  CreateFork(MakeTestRecord("f", 1));
  CommitResult();
  StopHost(1);
  StopHost(2);
  ReplicaRepair repair(context_);
  ASSERT_OK(repair.RunPass(start_, {}));
  EXPECT_EQ(repair.RunPass(start_ + 1h, {}).code(), absl::StatusCode::kUnavailable);
  StartHost(2);
  ASSERT_OK(repair.RunPass(start_ + 2h, {}));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre(AnyOf("host0", "host3"), "host2"));
}

TEST_F(JanitorTest, RepairEmptiesDrainingHosts) {
  CreateFork(MakeTestRecord("f", 1));
  CommitResult();
  for (const char* host_name : {"host1", "host2"}) {
    ASSERT_OK(HostCatalog(etcd_.GetClient()).SetDraining(host_name, true, GetTestDeadline()));
  }
  ASSERT_TRUE(WaitUntil(
      [&] { return GetValue(context_.hosts.GetLiveHosts(GetTestDeadline()))[2].is_draining(); }));
  ASSERT_OK(ReplicaRepair(context_).RunPass(start_, {}));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), testing::UnorderedElementsAre("host0", "host3"));
  EXPECT_TRUE(GetValue(catalog_.ListReplicas("host1", GetTestDeadline())).empty());
}

TEST_F(JanitorTest, AuditRestoresAWipedDiskAndACorruptReplica) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = CommitResult();
  StopHost(2);
  fs::remove_all(GetDataPath(2));
  StartHost(2);
  ASSERT_OK(AuditDisk(2));

  FlipFileByte(GetReplicaPath(1, record), kChunkBytes * 3 / 2);
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text_);
  ASSERT_OK(AuditDisk(1));
  StopHost(2);
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text_);
}

TEST_F(JanitorTest, AuditMovesAReplicaThatItsDiskCannotHold) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = CommitResult();
  ASSERT_OK(AuditDisk(1));
  fs::remove(GetReplicaPath(1, record));
  fs::remove(GetDataPath(1) / "temporary");
  ASSERT_OK(AuditDisk(1));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre(AnyOf("host0", "host3"), "host2"));
}

TEST_F(JanitorTest, AuditDeletesOnlyFilesThatNoRecordCanReferTo) {
  CreateFork(MakeTestRecord("f", 1));
  const std::string other_text = "from a superseded attempt";
  const proto::ResultRecord uncommitted = GetValue(ReplicateResult(MakeTextReader(other_text)));
  AgeFiles(1);
  ASSERT_OK(AuditDisk(1));
  EXPECT_TRUE(fs::exists(GetReplicaPath(1, uncommitted)));

  const proto::ResultRecord committed = CommitResult();
  AgeFiles(1);
  ASSERT_OK(AuditDisk(1));
  EXPECT_FALSE(fs::exists(GetReplicaPath(1, uncommitted)));
  EXPECT_TRUE(fs::exists(GetReplicaPath(1, committed)));

  GetValue(catalog_.DeleteFork(ReadFork(), GetTestDeadline()));
  ASSERT_OK(AuditDisk(1));
  EXPECT_TRUE(fs::is_empty(GetDataPath(1) / "forks"));
  EXPECT_FALSE(fs::exists(GetDataPath(1) / "quarantine"));
}

TEST_F(JanitorTest, AuditQuarantinesTheFilesOfAForkWithoutRecordOrTombstone) {
  ASSERT_OK(AuditDisk(1));
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text_)));
  ASSERT_OK(AuditDisk(1));
  EXPECT_TRUE(IsQuarantined(1, record));
}

TEST_F(JanitorTest, AuditQuarantinesTheReplicaOfACloneThatTheRecordLacks) {
  CreateFork(MakeTestRecord("f", 0));
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text_)));
  ASSERT_OK(AuditDisk(1));
  EXPECT_TRUE(IsQuarantined(1, record));
}

TEST_F(JanitorTest, HostWithoutALeaseIsListedWithItsClones) {
  ForkRecord record = MakeTestRecord("f", 1);
  *record.mutable_clone_hosts(0) = GetHost(1).registry->GetHost();
  CreateFork(record);
  StopHost(1);
  EXPECT_EQ(GetValue(DescribeHosts(context_.etcd, context_.channels)).at(1).clone_count(), 1);
}

TEST_F(JanitorTest, ReplicaWhoseCommitIsNotInTheLedgerSurvivesTheAuditAndTheRemoval) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = GetValue(ReplicateResult(MakeTextReader(text_)));
  ForkState state =
      GetValue(store_.FailRunningClones(MakeTestRecord("f", 1), "lost", GetTestDeadline()));
  ASSERT_OK(AuditDisk(1));
  EXPECT_TRUE(IsQuarantined(1, record));

  *state.members[1].mutable_host() = GetHost(2).registry->GetHost();
  ASSERT_OK(RemoveFork(context_.etcd, context_.MakeReplicaClient(), state, GetTestDeadline()));
  ASSERT_OK(AuditDisk(2));
  EXPECT_TRUE(IsQuarantined(2, record));
}

TEST_F(JanitorTest, ConfirmedReplicaSurvivesTheResultOfAnotherAttemptAndTheRemoval) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord confirmed = CommitResult();
  for (const int index : {1, 2}) ASSERT_OK(AuditDisk(index));
  GetValue(ReplicateResult(MakeTextReader(text_)));  // A superseded attempt replaces both files.

  // etcd loses the commit, and accepts that of another attempt.
  ForkState state = ReadFork();
  ASSERT_OK(catalog_.DeleteReplicaEntries(state, GetTestDeadline()));
  const std::string other_text = "from a superseded attempt";
  *state.members[1].mutable_result() = GetValue(ReplicateResult(MakeTextReader(other_text)));
  GetValue(store_.WriteMember("f", 1, state.members[1], state.member_revisions[1], 0,
                              GetTestDeadline()));
  AgeFiles(1);
  ASSERT_OK(AuditDisk(1));
  EXPECT_TRUE(IsQuarantined(1, confirmed));

  ASSERT_OK(RemoveFork(context_.etcd, context_.MakeReplicaClient(), state, GetTestDeadline()));
  ASSERT_OK(AuditDisk(2));
  EXPECT_TRUE(IsQuarantined(2, confirmed));
  EXPECT_FALSE(IsQuarantined(2, state.members[1].result()));
}

TEST_F(JanitorTest, AuditListsAnUnlistedReplicaIfTheListedOnesAreMissing) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = CommitResult();
  fs::rename(GetDataPath(1) / "forks/f", GetDataPath(3) / "forks/f");
  fs::remove(GetReplicaPath(2, record));
  AgeFiles(3);
  ASSERT_OK(AuditDisk(3));
  EXPECT_TRUE(fs::exists(GetReplicaPath(3, record)));
  EXPECT_TRUE(GetValue(ReadResult(0, ReadResultRecord())) == text_);
}

TEST_F(JanitorTest, AuditKeepsAnUnlistedReplicaWhileAListedOneIsCorrupt) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = CommitResult();
  fs::copy(GetDataPath(1) / "forks/f", GetDataPath(3) / "forks/f");
  FlipFileByte(GetReplicaPath(2, record), kChunkBytes * 3 / 2);
  AgeFiles(3);
  EXPECT_TRUE(absl::IsDataLoss(AuditDisk(3)));
  EXPECT_TRUE(fs::exists(GetReplicaPath(3, record)));
  ASSERT_OK(AuditDisk(2));
  ASSERT_OK(AuditDisk(3));
  EXPECT_FALSE(fs::exists(GetReplicaPath(3, record)));
}

TEST_F(JanitorTest, AuditMovesAReplicaThatCannotBeOpened) {
  CreateFork(MakeTestRecord("f", 1));
  CommitResult();
  const HostContext context = GetContext(1);
  DiskAudit audit(context);
  EXPECT_FALSE(audit.TakeNewDamage());
  fs::remove_all(GetDataPath(1));
  fs::create_symlink(GetDataPath(1), GetDataPath(1));  // Every access gives ELOOP.
  EXPECT_TRUE(audit.TakeNewDamage());
  ASSERT_OK(audit.RunPass({}));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre(AnyOf("host0", "host3"), "host2"));
}

TEST_F(JanitorTest, RepairReplacesAHostThatIsNotInThePool) {
  CreateFork(MakeTestRecord("f", 1));
  CommitResult();
  StopHost(1);
  ASSERT_OK(HostCatalog(etcd_.GetClient()).ForgetHost("host1", GetTestDeadline()));
  ReplicaRepair repair(context_);
  ASSERT_OK(repair.RunPass(start_, {}));
  ASSERT_OK(repair.RunPass(start_ + ReplicaRepair::kDownTimeout, {}));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre(AnyOf("host0", "host3"), "host2"));
}

TEST_F(JanitorTest, ConfirmationReplacesAReplicaThatWasLostBeforeTheLedgerListedIt) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = CommitResult();
  StopHost(0);
  StopHost(2);
  ASSERT_OK(ReplicaPlacement(etcd_.GetClient(), GetContext(1).MakeReplicaClient(), {})
                .ConfirmResult(MakeResultReference("f", 1, record)));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre("host1", "host3"));
  for (const int index : {1, 3})
    EXPECT_TRUE(GetHost(index).directory->ListFiles("f").at(0).is_confirmed);
}

TEST_F(JanitorTest, CommitAvoidsAHostThatIsDrainedDuringItsCopy) {
  auto result = MakeResultReference("f", 1, GetValue(ReplicateResult(MakeTextReader(text_))));
  const auto set_draining = [&](int index, bool is_draining) {
    ASSERT_OK(HostCatalog(etcd_.GetClient())
                  .SetDraining(absl::StrCat("host", index), is_draining, GetTestDeadline()));
    ASSERT_TRUE(WaitUntil([&] {
      return GetValue(GetHost(1).hosts.GetLiveHosts(GetTestDeadline()))[index].is_draining() ==
             is_draining;
    }));
  };
  for (const int index : {0, 2}) set_draining(index, true);

  // Leases on both replicas stop the copy to host3.
  std::vector<UniqueFd> leases;
  for (const int index : {1, 2}) {
    const UniqueFd& lease = leases.emplace_back(
        open(GetReplicaPath(index, result.record()).c_str(), O_RDONLY | O_CLOEXEC));
    ASSERT_EQ(fcntl(lease.Get(), F_SETSIG, SIGURG), 0);
    ASSERT_EQ(fcntl(lease.Get(), F_SETLEASE, F_WRLCK), 0);
  }
  ReplicaPlacement placement(etcd_.GetClient(), GetContext(1).MakeReplicaClient(), {});
  auto status =
      std::async(std::launch::async, [&] { return placement.AvoidDrainingHosts(result); });
  const auto is_intact = [](const UniqueFd& lease) {
    return fcntl(lease.Get(), F_GETLEASE) == F_WRLCK;
  };
  ASSERT_TRUE(WaitUntil([&] { return !std::ranges::all_of(leases, is_intact); }));
  set_draining(3, true);
  set_draining(0, false);
  leases.clear();
  ASSERT_OK(status.get());
  EXPECT_THAT(result.record().replica_hosts(), ElementsAre("host1", "host0"));
}

TEST_F(JanitorTest, ConfirmationLeavesAHostThatWasDrainedBeforeTheLedgerListedIt) {
  CreateFork(MakeTestRecord("f", 1));
  ASSERT_OK(HostCatalog(etcd_.GetClient()).SetDraining("host2", true, GetTestDeadline()));
  ASSERT_OK(ReplicaPlacement(etcd_.GetClient(), GetContext(1).MakeReplicaClient(), {})
                .ConfirmResult(MakeResultReference("f", 1, CommitResult())));
  EXPECT_THAT(ReadResultRecord().replica_hosts(), ElementsAre("host1", AnyOf("host0", "host3")));
}

TEST_F(JanitorTest, RemovalByADaemonThatSendsNoTombstoneDeletesConfirmedReplicas) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = CommitResult();
  ASSERT_OK(AuditDisk(1));
  proto::DeleteFilesRequest request;
  request.set_fork_id("f");
  request.add_result_clone_ids(1);
  EXPECT_TRUE(WaitUntil([&] {
    context_.MakeReplicaClient().DeleteFiles({"host1"}, request);
    return !fs::exists(GetReplicaPath(1, record));
  }));
}

TEST_F(JanitorTest, AuditRecoversAQuarantinedReplicaThatTheLedgerListsAgain) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = CommitResult();
  for (const int index : {1, 2}) {
    ASSERT_OK(
        GetHost(index).directory->QuarantineFile("f", GetReplicaPath(index, record).filename()));
  }
  ASSERT_OK(AuditDisk(1));
  EXPECT_TRUE(GetValue(ReadResult(0, record)) == text_);
}

TEST_F(JanitorTest, AuditRecoversAQuarantinedReplicaOnAHostThatTheLedgerDoesNotList) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = CommitResult();
  fs::create_directory(GetDataPath(3) / "quarantine");
  fs::rename(GetDataPath(1) / "forks/f", GetDataPath(3) / "quarantine/f");
  ASSERT_OK(WriteTextFile(GetDataPath(3) / "quarantine/f/log-1-1", "text"));
  fs::remove(GetReplicaPath(2, record));
  ASSERT_OK(AuditDisk(3));
  EXPECT_TRUE(fs::exists(GetDataPath(3) / "forks/f/log-1-1"));
  EXPECT_TRUE(ReadResult(0, ReadResultRecord()).value_or("") == text_);
}

TEST_F(JanitorTest, AbortedCallsDoNotCountAgainstTheRetainedForks) {
  CreateFork(MakeTestRecord("a", 1));
  FinishFork("a", kHourUs);
  ForkRecord aborted = MakeTestRecord("b", 0);
  aborted.set_phase(ForkRecord::ABORTED);
  aborted.set_finished_unix_us(2 * kHourUs);
  CreateFork(aborted);
  ASSERT_OK(Retention(context_, {.max_fork_count = 1}).RemoveExpiredForks(3 * kHourUs, {}));
  EXPECT_THAT(ListForkIds(), ElementsAre("a", "b"));
}

TEST_F(JanitorTest, TrimmingKeepsTheTombstonesOfTheLatestRemovals) {
  for (const char* fork_id : {"c", "b", "a"}) {
    GetValue(
        catalog_.DeleteFork(MakeInitialState(MakeTestRecord(fork_id, 1), 1), GetTestDeadline()));
  }
  ASSERT_OK(catalog_.TrimTombstones(/*max_count=*/2, GetTestDeadline()));
  EXPECT_TRUE(absl::IsNotFound(catalog_.ReadTombstone("c", GetTestDeadline()).status()));
  for (const char* fork_id : {"b", "a"})
    GetValue(catalog_.ReadTombstone(fork_id, GetTestDeadline()));
}

TEST_F(JanitorTest, RetentionNeverRemovesAnUncollectedResult) {
  CreateFork(MakeTestRecord("f", 1));
  const proto::ResultRecord record = CommitResult();
  FinishFork("f", /*finished_unix_us=*/0);
  Retention retention(context_, {.max_age = 1h, .max_fork_count = 0});
  ASSERT_OK(retention.RemoveExpiredForks(1000 * kHourUs, {}));
  EXPECT_TRUE(GetValue(ReadResult(0, ReadResultRecord())) == text_);

  ASSERT_OK(store_.MarkResultCollected("f", 1, GetTestDeadline()));
  ASSERT_OK(retention.RemoveExpiredForks(1000 * kHourUs, {}));
  EXPECT_THAT(ListForkIds(), ElementsAre());
  EXPECT_TRUE(WaitUntil([&] { return !fs::exists(GetReplicaPath(2, record)); }));
}

TEST_F(JanitorTest, OutcomeWithoutTaskOwnerAwaitsTheDaemonOfTheParent) {
  for (const bool is_daemon_running : {true, false}) {
    ForkRecord record = MakeTestRecord(is_daemon_running ? "a" : "b", 1);
    record.set_task_outcome(ForkRecord::AWAITING_OWNER);
    if (is_daemon_running) *record.mutable_parent_host() = GetHost(0).registry->GetHost();
    CreateFork(record);
    FinishFork(record.fork_id(), /*finished_unix_us=*/0);
    ASSERT_OK(Retention(context_, {.max_age = 1h}).RemoveExpiredForks(0, {}));
    EXPECT_EQ(GetValue(store_.ReadFork(record.fork_id(), GetTestDeadline())).GetOverallState(),
              is_daemon_running ? proto::ForkSummary::RUNNING : proto::ForkSummary::UNKNOWN);
  }
}

TEST_F(JanitorTest, UndecidedForkThatAnEarlierReleaseListsAsFailedFails) {
  ForkRecord record = MakeTestRecord("f", 1);
  record.set_task_outcome(ForkRecord::TASKS_FINISHED);
  CreateFork(record);
  FinishFork("f", /*finished_unix_us=*/0);
  ASSERT_EQ(ReadFork().GetOverallState(), proto::ForkSummary::RUNNING);
  proto::ForkSummary summary = GetValue(catalog_.ListSummaries(GetTestDeadline())).at(0);
  summary.set_state(proto::ForkSummary::FAILED);
  etcd::TxnRequest request;
  *request.add_on_success() = MakePut(kSummaryPrefix + record.fork_id(), EncodeRecord(summary));
  GetValue(etcd_.GetClient().RunTransaction(request, GetTestDeadline()));

  ASSERT_OK(Retention(context_, {.max_age = 1h}).RemoveExpiredForks(0, {}));
  EXPECT_EQ(ReadFork().GetOverallState(), proto::ForkSummary::FAILED);
}

TEST_F(JanitorTest, RetentionKeepsAForkWhoseJobMayWaitForItsDaemon) {
  for (const int host_index : {0, 2}) {
    ForkRecord record = MakeTestRecord(host_index == 0 ? "a" : "b", 1);
    record.set_is_elastic(true);
    *record.mutable_task_queue_host() = GetHost(host_index).registry->GetHost();
    CreateFork(record);
    FinishFork(record.fork_id(), /*finished_unix_us=*/0);
  }
  StopHost(2);
  ASSERT_TRUE(
      WaitUntil([&] { return !context_.hosts.FindLiveHost("host2", GetTestDeadline()).ok(); }));
  ASSERT_OK(Retention(context_, {.max_age = 1h}).RemoveExpiredForks(2 * kHourUs, {}));
  EXPECT_THAT(ListForkIds(), ElementsAre("b"));
}

TEST_F(JanitorTest, RetentionAppliesBothLimitsAndSparesForksInUse) {
  ForkRecord with_live_parent = MakeTestRecord("a", 1);
  *with_live_parent.mutable_parent_host() = GetHost(0).registry->GetHost();
  CreateFork(with_live_parent);
  for (const char* fork_id : {"b", "c", "d", "e"}) CreateFork(MakeTestRecord(fork_id, 1));
  int64_t finished_unix_us = 0;
  for (const char* fork_id : {"a", "b", "c", "d"}) FinishFork(fork_id, finished_unix_us += kHourUs);

  Retention retention(context_, {.max_age = 10h, .max_fork_count = 2});
  ASSERT_OK(retention.RemoveExpiredForks(5 * kHourUs, {}));
  EXPECT_THAT(ListForkIds(), ElementsAre("a", "c", "d", "e"));
  ASSERT_OK(retention.RemoveExpiredForks(14 * kHourUs, {}));
  EXPECT_THAT(ListForkIds(), ElementsAre("a", "d", "e"));
}

}  // namespace
}  // namespace flockfork
