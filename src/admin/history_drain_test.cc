#include "admin/host_listing.h"
#include "job_service/history/test_history.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

// `flockfork drain` waits until replica_count is 0.
TEST_F(JobHistoryTest, DrainCountsTheReplicasOfTheHistoryUntilOtherHostsHaveThem) {
  AddJobs(12);
  const ReplicatedFiles files(context_);
  const auto start_drain = [&](const std::string& host_name) {
    ASSERT_OK(HostCatalog(etcd_.GetClient()).SetDraining(host_name, true, GetTestDeadline()));
  };
  const auto count_awaited_replicas = [&] {
    size_t replica_count = 0;
    for (const auto& host : GetValue(DescribeHosts(etcd_.GetClient(), etcd_.GetChannels()))) {
      replica_count += host.replica_count();
    }
    return replica_count;
  };
  const proto::ReplicatedFile file = GetValue(files.ListFiles("")).begin()->second;
  size_t expected_replica_count = 0;
  for (const auto& replica : file.replicas()) {
    start_drain(replica.host_name());
    expected_replica_count += GetValue(CountFileReplicas(etcd_.GetClient(), replica.host_name()));
  }
  ASSERT_GE(expected_replica_count, kFileReplicaCount);
  EXPECT_EQ(count_awaited_replicas(), expected_replica_count);

  ReplicatedFiles::DownTimes down_times;
  ASSERT_TRUE(WaitUntil([&] {
    return files.RepairFiles(down_times, Clock::now(), {}).ok() && count_awaited_replicas() == 0;
  }));
  // With a third draining host, no two hosts can take its replicas, so that drain must not wait.
  start_drain(GetValue(files.FindFile(file.name())).replicas(0).host_name());
  EXPECT_EQ(count_awaited_replicas(), 0);

  for (const auto& replica : file.replicas())
    remove_all(directory_.GetPath() / replica.host_name());
  EXPECT_EQ(CountJobs(), 12);
  for (size_t index = 0; index < job_ids_.size(); ++index) {
    EXPECT_EQ(GetValue(history_.FindJob(job_ids_[index])).log_tail(), absl::StrCat("log", index));
  }
}

}  // namespace
}  // namespace flockfork
