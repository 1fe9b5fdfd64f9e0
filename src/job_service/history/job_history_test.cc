#include "job_service/history/job_history.h"

#include "base/parallel.h"
#include "base/test_support.h"
#include "base/text_file.h"
#include "images/parent_service.h"
#include "job_service/history/file_audit.h"
#include "job_service/history/file_repair.h"
#include "protocol/job_id.h"
#include "store/host_catalog.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

using proto::JobSummary;

constexpr HistoryLimits kLimits = {.segment_job_count = 4, .max_segment_count = 3};

// One run of the parts of a daemon that store the history.
struct HistoryHost {
  HistoryHost(TestEtcd& etcd, const std::filesystem::path& path)
      : directory(GetValue(DataDirectory::Open(path, /*min_free_bytes=*/0))),
        replicas(path.filename(), *directory) {
    proto::HostRecord record;
    proto::HostReference& host = *record.mutable_host();
    host.set_name(path.filename());
    host.set_incarnation(GenerateRandom<uint64_t>());
    host.set_address(PickLoopbackAddress());
    host.set_control_port(27420);
    server =
        GetValue(etcd.GetChannels().StartServer(host.address(), host.control_port(), {&replicas}));
    registry = GetValue(HostRegistry::Register(etcd.GetClient(), record, GetTestDeadline()));
  }
  ~HistoryHost() { server->Shutdown(std::chrono::system_clock::now()); }

  std::unique_ptr<DataDirectory> directory;
  ReplicaDirectory replicas;
  std::unique_ptr<grpc::Server> server;
  std::unique_ptr<HostRegistry> registry;
};

class JobHistoryTest : public ::testing::Test {
 protected:
  std::unique_ptr<HistoryHost> StartHost(size_t index) {
    return std::make_unique<HistoryHost>(etcd_, directory_.GetPath() / absl::StrCat("host", index));
  }

  // Job `index` belongs to the user index % 2, has failed if `index` is a multiple of 3, and has
  // finished at the time `index`.
  void AddJobs(int job_count) {
    std::vector<etcd::Operation> puts;
    for (int index = 0; index < job_count; ++index) {
      proto::JobRecord record;
      JobSummary& summary = *record.mutable_summary();
      summary.set_job_id(job_ids_.emplace_back(GenerateJobId(index, index % 2)));
      summary.set_state(index % 3 == 0 ? JobSummary::FAILED : JobSummary::SUCCEEDED);
      summary.set_finished_unix_us(index);
      summary.set_job_key(absl::StrCat("key", index));
      record.set_log_tail(absl::StrCat("log", index));
      puts.push_back(MakeRecordPut(kFinishedJobPrefix + summary.job_id(), record));
    }
    GetValue(RunOperations(etcd_.GetClient(), std::move(puts), GetTestDeadline()));
    EXPECT_TRUE(WaitUntil([&] { return history_.CompactRecords(/*now_unix_us=*/0, {}).ok(); }));
  }

  size_t CountJobs(const JobFilter& filter = {}) {
    std::set<std::string> job_ids;
    const auto add_jobs = [&](const proto::JobReply& reply) {
      for (const JobSummary& summary : reply.summaries()) job_ids.insert(summary.job_id());
      return absl::OkStatus();
    };
    EXPECT_TRUE(WaitUntil([&] { return history_.ListJobs(filter, add_jobs).ok(); }));
    return job_ids.size();
  }

  std::string FindJobByKey(uid_t owner_uid, const std::string& job_key) {
    JobSummary summary;
    summary.set_job_id(GenerateJobId(GetUnixMicroseconds(), owner_uid));
    summary.set_job_key(job_key);
    return GetValue(history_.FindEarlierSubmission(summary)).value_or(JobSummary()).job_id();
  }

  std::vector<std::filesystem::path> ListReplicaPaths() const {
    std::vector<std::filesystem::path> paths;
    for (const auto& host : hosts_) {
      for (const DataDirectory::Entry& file : host->directory->ListFiles(kJobReplicasId)) {
        paths.push_back(GetValue(host->directory->GetForkPath(kJobReplicasId)) / file.name);
      }
    }
    std::ranges::sort(paths);
    return paths;
  }

  TestEtcd etcd_;
  TemporaryDirectory directory_;
  std::array<std::unique_ptr<HistoryHost>, 4> hosts_{StartHost(0), StartHost(1), StartHost(2),
                                                     StartHost(3)};
  HostDirectory host_directory_{etcd_.GetClient()};
  ParentService parents_{/*incarnation=*/0, /*count_warm_hosts=*/{}};
  const HostContext context_{etcd_.GetClient(), etcd_.GetChannels(),   *hosts_[0]->registry,
                             host_directory_,   *hosts_[0]->directory, parents_};
  const JobHistory history_{context_, kLimits};
  std::vector<std::string> job_ids_;
};

TEST_F(JobHistoryTest, ArchivedUnknownJobIsListedByItsLaterState) {
  proto::JobRecord record;
  record.mutable_summary()->set_job_id(GenerateJobId(/*unix_us=*/0, /*owner_uid=*/7));
  const auto put_record = [&](JobSummary::State state) {
    record.mutable_summary()->set_state(state);
    const std::string key = kFinishedJobPrefix + record.summary().job_id();
    GetValue(RunOperations(etcd_.GetClient(), {MakeRecordPut(key, record)}, GetTestDeadline()));
  };
  put_record(JobSummary::UNKNOWN);
  AddJobs(3);
  const JobFilter filter{.state_mask = GetJobStateBit(JobSummary::UNKNOWN)};
  ASSERT_EQ(CountJobs(filter), 1);
  put_record(JobSummary::SUCCEEDED);
  EXPECT_EQ(CountJobs(filter), 0);
}

TEST_F(JobHistoryTest, ArchivedJobsKeepTheirLogsAndKeysUntilTheyAreRemoved) {
  AddJobs(10);
  EXPECT_EQ(
      GetValue(ReadAllEntries(etcd_.GetClient(), kFinishedJobPrefix, GetTestDeadline())).size(), 2);
  EXPECT_EQ(CountJobs(), 10);
  EXPECT_EQ(CountJobs({.owner_uid = 1, .state_mask = GetJobStateBit(JobSummary::FAILED)}), 2);
  EXPECT_EQ(GetValue(history_.FindJob(job_ids_[5])).log_tail(), "log5");
  EXPECT_EQ(FindJobByKey(1, "key5"), job_ids_[5]);
  EXPECT_EQ(FindJobByKey(0, "key5"), "");
  EXPECT_EQ(FindJobByKey(1, "key3"), "");

  for (const int index : {5, 9}) ASSERT_OK(history_.RemoveJob(job_ids_[index]));
  EXPECT_EQ(CountJobs(), 8);
  EXPECT_TRUE(absl::IsNotFound(history_.FindJob(job_ids_[5]).status()));
  EXPECT_EQ(FindJobByKey(1, "key5"), "");
  EXPECT_EQ(GetValue(history_.FindJob(job_ids_[6])).log_tail(), "log6");
}

TEST_F(JobHistoryTest, OldestJobsExpireByCountAndByAge) {
  AddJobs(18);
  EXPECT_EQ(CountJobs(), 14);
  EXPECT_TRUE(absl::IsNotFound(history_.FindJob(job_ids_[3]).status()));
  ASSERT_OK(history_.CompactRecords(ToMicroseconds(kLimits.max_age) + 10, {}));
  EXPECT_EQ(CountJobs(), 10);
  ASSERT_OK(history_.CompactRecords(ToMicroseconds(kLimits.max_age) + 17, {}));
  EXPECT_EQ(CountJobs(), 1);
  EXPECT_TRUE(GetValue(ReplicatedFiles(context_).ListFiles("")).empty());
}

TEST_F(JobHistoryTest, ConcurrentRemovalsSkipNoJobAndChangeNoFile) {
  AddJobs(8);
  const std::vector<std::filesystem::path> paths = ListReplicaPaths();
  RunInParallel(6, 6, [&](size_t index) { EXPECT_TRUE(history_.RemoveJob(job_ids_[index]).ok()); });
  EXPECT_EQ(CountJobs(), 2);
  EXPECT_EQ(ListReplicaPaths(), paths);
}

TEST_F(JobHistoryTest, LostSegmentFailsTheCallsThatNeedItUntilItIsRemoved) {
  AddJobs(8);
  const std::string name = GetValue(ReplicatedFiles(context_).ListFiles("")).begin()->first;
  for (const std::filesystem::path& path : ListReplicaPaths()) {
    if (path.stem() == GetFileOwnerName(name)) remove(path);
  }
  EXPECT_TRUE(absl::IsDataLoss(history_.ListJobs({}, [](auto&) { return absl::OkStatus(); })));
  EXPECT_TRUE(absl::IsDataLoss(history_.FindJob(job_ids_[2]).status()));
  JobSummary summary;
  summary.set_job_id(GenerateJobId(GetUnixMicroseconds(), /*owner_uid=*/0));
  summary.set_job_key("key2");
  EXPECT_TRUE(absl::IsDataLoss(history_.FindEarlierSubmission(summary).status()));
  EXPECT_EQ(FindJobByKey(1, "key5"), job_ids_[5]);
  EXPECT_EQ(FindJobByKey(0, "new"), "");

  ASSERT_OK(history_.RemoveLostSegment(GetFileOwnerName(name)));
  EXPECT_EQ(CountJobs(), 4);
  EXPECT_EQ(FindJobByKey(0, "key2"), "");
}

TEST_F(JobHistoryTest, SegmentKeepsItsJobsAndKeysIfOnlyTheHostsOfItsLogsAreDown) {
  AddJobs(8);
  const ReplicatedFiles files(context_);
  auto [name, logs] = *GetValue(files.ListFiles("")).begin();
  ASSERT_TRUE(name.ends_with(".logs"));
  for (auto& replica : *logs.mutable_replicas()) *replica.mutable_host_name() += "-down";
  GetValue(RunOperations(etcd_.GetClient(), {MakeRecordPut(kReplicatedFilePrefix + name, logs)},
                         GetTestDeadline()));
  EXPECT_TRUE(absl::IsUnavailable(history_.FindJob(job_ids_[2]).status()));
  EXPECT_EQ(FindJobByKey(0, "key2"), job_ids_[2]);

  ASSERT_OK(history_.RemoveLostSegment(GetFileOwnerName(name)));
  EXPECT_TRUE(GetValue(files.FindFile(name)).replicas().empty());
  EXPECT_TRUE(absl::IsFailedPrecondition(history_.RemoveLostSegment(GetFileOwnerName(name))));
  EXPECT_EQ(CountJobs(), 8);
  EXPECT_EQ(FindJobByKey(0, "key2"), job_ids_[2]);
  EXPECT_TRUE(GetValue(history_.FindJob(job_ids_[2])).log_tail().ends_with("are lost\n"));
}

TEST_F(JobHistoryTest, ScrubReplacesEachCorruptOrUnreadableReplica) {
  AddJobs(12);
  const ReplicatedFiles files(context_);
  const auto are_all_intact = [&] {
    return std::ranges::all_of(GetValue(files.ListFiles("")), [&](const auto& item) {
      return VerifyListedReplicas(host_directory_, files.DescribeFile(item.second), true)
                 .verified_count == kReplicaCount;
    });
  };
  FileRepair repair(context_);
  TimePoint now = Clock::now();
  for (const std::filesystem::path& path : ListReplicaPaths()) {
    remove(path);
    // Each read of that file fails with EIO.
    std::filesystem::create_symlink("/proc/self/mem", path);
    ASSERT_FALSE(are_all_intact());
    ASSERT_TRUE(WaitUntil([&] {
      return repair.RunPass(now += FileRepair::kScrubInterval, {}).ok() && are_all_intact();
    }));
  }
}

TEST_F(JobHistoryTest, FileIsNotListedOnAHostWhoseDrainHasStartedSinceItsWrite) {
  etcd::TxnRequest request;
  ASSERT_TRUE(WaitUntil([&] {
    request.Clear();
    return ReplicatedFiles(context_).WriteFile("j.spec", "secret", request).ok();
  }));
  const std::string host_name = ListReplicaPaths().at(0).parent_path().parent_path().filename();
  ASSERT_OK(HostCatalog(etcd_.GetClient()).SetDraining(host_name, true, GetTestDeadline()));
  EXPECT_FALSE(
      GetValue(etcd_.GetClient().RunTransaction(request, GetTestDeadline())).response.succeeded());
}

TEST_F(JobHistoryTest, StalledFirstListingFailsOnceAnAuditHasDeletedItsCopy) {
  const std::filesystem::path path = directory_.GetPath() / "host0" / kJobReplicasId;
  create_directory(path);
  GetValue(RunOperations(etcd_.GetClient(),
                         {MakePut(absl::StrCat(kTombstonePrefix, "history-new"), "")},
                         GetTestDeadline()));
  for (const std::string name : {"j.spec", "history-new.logs"}) {
    const etcd::KeyValue version =
        GetValue(JobStore(etcd_.GetClient()).ReadKey(kHistoryVersionKey, GetTestDeadline()));
    ASSERT_OK(WriteTextFile(path / name, "content"));
    last_write_time(path / name, std::chrono::file_clock::now() - 2 * kReplicaListingTimeout);
    ASSERT_OK(AuditReplicatedFiles(context_));
    ASSERT_FALSE(exists(path / name));
    EXPECT_FALSE(GetValue(RunOperationIf(
        etcd_.GetClient(), RequireRevision(kHistoryVersionKey, version.mod_revision()),
        MakePut(kReplicatedFilePrefix + name, ""), GetTestDeadline())));
  }
}

TEST_F(JobHistoryTest, AuditDeletesOnlyCredentialsAndSegmentsWithATombstone) {
  const std::filesystem::path path = directory_.GetPath() / "host0" / kJobReplicasId;
  create_directory(path);
  for (const char* name : {"j.spec", "history-expired.logs", "history-forgotten.logs"}) {
    ASSERT_OK(WriteTextFile(path / name, "content"));
    last_write_time(path / name, std::chrono::file_clock::now() - 2 * kReplicaListingTimeout);
  }
  ASSERT_OK(WriteTextFile(path / "history-new.logs", "content"));
  GetValue(RunOperations(etcd_.GetClient(),
                         {MakePut(absl::StrCat(kTombstonePrefix, "history-expired"), "")},
                         GetTestDeadline()));
  ASSERT_OK(AuditReplicatedFiles(context_));
  EXPECT_EQ(ListReplicaPaths(), std::vector{path / "history-new.logs"});
  const auto quarantined_paths = context_.data_directory.ListQuarantinedFiles();
  ASSERT_EQ(quarantined_paths.size(), 1);
  EXPECT_EQ(quarantined_paths[0].filename(), "history-forgotten.logs");
}

TEST_F(JobHistoryTest, QuarantinedFileIsDeletedOnlyIfARepairHasRestoredItsBytes) {
  const DataDirectory& directory = context_.data_directory;
  const std::filesystem::path path = directory_.GetPath() / "host0" / kJobReplicasId;
  create_directory(path);
  for (const char* name : {"equal", "different"}) {
    ASSERT_OK(WriteTextFile(path / name, "equal"));
    ASSERT_OK(directory.QuarantineFile(kJobReplicasId, name));
    ASSERT_OK(WriteTextFile(path / name, std::string(name, 5)));
    directory.RecoverQuarantinedFile(kJobReplicasId, name);
    EXPECT_EQ(GetValue(ReadTextFile(path / name)), std::string(name, 5));
  }
  const auto quarantined_paths = directory.ListQuarantinedFiles();
  ASSERT_EQ(quarantined_paths.size(), 1);
  EXPECT_EQ(quarantined_paths[0].filename(), "different");
}

TEST_F(JobHistoryTest, HistorySurvivesWipingHostsInTurn) {
  AddJobs(12);
  const ReplicatedFiles files(context_);
  FileRepair repair(context_);
  for (size_t index = 1; index < hosts_.size(); ++index) {
    const proto::HostReference host = hosts_[index]->registry->GetHost();
    hosts_[index].reset();
    remove_all(directory_.GetPath() / host.name());
    hosts_[index] = StartHost(index);
    const auto lists_wiped_disk = [&](const auto& item) {
      return std::ranges::count(item.second.replicas(), host.incarnation(),
                                &proto::ReplicatedFile::Replica::incarnation) > 0;
    };
    ASSERT_TRUE(WaitUntil([&] {
      return repair.RunPass(Clock::now(), {}).ok() &&
             std::ranges::none_of(GetValue(files.ListFiles("")), lists_wiped_disk);
    }));
  }
  EXPECT_EQ(CountJobs(), 12);
  for (size_t index = 0; index < job_ids_.size(); ++index) {
    EXPECT_EQ(GetValue(history_.FindJob(job_ids_[index])).log_tail(), absl::StrCat("log", index));
  }
}

}  // namespace
}  // namespace flockfork
