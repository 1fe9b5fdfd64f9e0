// A job history on four hosts, for tests.
#pragma once

#include "base/test_support.h"
#include "images/parent_service.h"
#include "job_service/history/job_history.h"
#include "protocol/job_id.h"
#include "store/testing/test_etcd.h"

namespace flockfork {

inline constexpr HistoryLimits kTestHistoryLimits = {.segment_job_count = 4,
                                                     .max_segment_count = 3};

// One run of the parts of a daemon that store the history.
struct HistoryHost {
  HistoryHost(TestEtcd& etcd, const std::filesystem::path& path)
      : directory(GetValue(DataDirectory::Open(path, /*min_free_bytes=*/0))) {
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
  ReplicaDirectory replicas{*directory};
  std::unique_ptr<grpc::Server> server;
  std::unique_ptr<HostRegistry> registry;
};

class JobHistoryTest : public ::testing::Test {
 protected:
  using JobSummary = proto::JobSummary;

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

  TestEtcd etcd_;
  TemporaryDirectory directory_;
  std::array<std::unique_ptr<HistoryHost>, 4> hosts_{StartHost(0), StartHost(1), StartHost(2),
                                                     StartHost(3)};
  HostDirectory host_directory_{etcd_.GetClient()};
  ParentService parents_{/*incarnation=*/0, /*count_warm_hosts=*/{}};
  const HostContext context_{etcd_.GetClient(), etcd_.GetChannels(),   *hosts_[0]->registry,
                             host_directory_,   *hosts_[0]->directory, parents_};
  const JobHistory history_{context_, kTestHistoryLimits};
  std::vector<std::string> job_ids_;
};

}  // namespace flockfork
