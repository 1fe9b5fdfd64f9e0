#include "job_service/history/job_history.h"

#include "job_service/history/test_history.h"

namespace flockfork {
namespace {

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
  ASSERT_OK(history_.CompactRecords(ToMicroseconds(kTestHistoryLimits.max_age) + 10, {}));
  EXPECT_EQ(CountJobs(), 10);
  ASSERT_OK(history_.CompactRecords(ToMicroseconds(kTestHistoryLimits.max_age) + 17, {}));
  EXPECT_EQ(CountJobs(), 1);
  EXPECT_TRUE(GetValue(ReplicatedFiles(context_).ListFiles("")).empty());
}

TEST_F(JobHistoryTest, HistorySurvivesWipingHostsInTurn) {
  AddJobs(12);
  const ReplicatedFiles files(context_);
  ReplicatedFiles::DownTimes down_times;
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
      return files.RepairFiles(down_times, Clock::now(), {}).ok() &&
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
