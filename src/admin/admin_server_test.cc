#include "admin/admin_server.h"

#include <gmock/gmock.h>

#include "admin/admin_session.h"
#include "admin/testing/admin_fixture.h"
#include "base/file_io.h"
#include "base/socket_io.h"
#include "client/admin_client.h"
#include "client/framing.h"
#include "results/clone_log.h"
#include "store/schema.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;
using absl::StatusCode;
using Request = proto::AdminRequest;
using ::testing::HasSubstr;

AdminClient::DataConsumer AppendTo(std::string& text) {
  return [&text](std::span<const std::byte> bytes) {
    text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    return absl::OkStatus();
  };
}

class AdminServerTest : public AdminFixture {
 protected:
  AdminServerTest() {
    // A coordinator key keeps the janitor away from the fork.
    const int64_t lease_id = GetValue(etcd_.GetClient().GrantLease(600s, GetTestDeadline()));
    proto::ForkRecord record = MakeTestRecord("f", 2);
    *record.mutable_clone_hosts(1) = GetHost(2).registry->GetHost();
    GetValue(store_.WriteRecord(record, 0, lease_id, GetTestDeadline()));
  }

  std::string GetSocketPath(int index) const { return GetDataPath(index) / "admin.sock"; }
  std::unique_ptr<AdminServer> StartServer(int index) {
    return GetValue(AdminServer::Start(GetContext(index), {.socket_path = GetSocketPath(index)}));
  }

  // Returns all responses, merged, that a caller with `uid` gets.
  proto::AdminResponse CallAsUser(uid_t uid, int operation,
                                  uint32_t version = kAdminProtocolVersion) {
    std::array<int, 2> fds{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, fds.data()), 0);
    const UniqueFd client_end(fds[0]);
    const UniqueFd server_end(fds[1]);
    Request request;
    request.set_version(version);
    request.set_operation(static_cast<Request::Operation>(operation));
    request.set_fork_id("f");
    request.set_clone_id(1);
    request.set_host_name("host1");
    EXPECT_OK(SendFrame(client_end.Get(), request));
    const std::jthread session([&] {
      AdminSession(GetContext(0), {}, server_end.Get(), {.uid = uid}, {}).ServeRequest();
    });
    proto::AdminResponse merged;
    for (proto::AdminResponse response; !merged.is_last(); merged.MergeFrom(response)) {
      FF_CHECK(ReceiveFrame(client_end.Get(), response, SIZE_MAX, 60s).ok());
    }
    return merged;
  }

  std::unique_ptr<AdminServer> server_ = StartServer(0);
  const AdminClient client_{{GetSocketPath(0), GetSocketPath(3)}};
};

TEST_F(AdminServerTest, AnotherUserCanNeitherSeeNorChangeAFork) {
  CommitResult();
  const uid_t other_uid = getuid() + 1;
  for (int operation = Request::INSPECT_FORK; operation <= Request::FORGET_HOST; ++operation) {
    if (!proto::AdminRequest::Operation_IsValid(operation)) continue;
    const proto::AdminResponse response = CallAsUser(other_uid, operation);
    EXPECT_EQ(response.error_code(), static_cast<int>(StatusCode::kPermissionDenied))
        << Request::Operation_Name(operation);
    EXPECT_FALSE(response.has_fork() || !response.data().empty());
  }
  for (const int operation : {Request::CHECK_EVACUATION, Request::WRITE_PROGRESS,
                              Request::READ_PROGRESS, Request::READ_TIMELINES}) {
    EXPECT_THAT(CallAsUser(other_uid, operation).error_message(), HasSubstr("permission denied"));
  }
  EXPECT_EQ(CallAsUser(other_uid, Request::LIST_FORKS).forks_size(), 0);
  EXPECT_EQ(CallAsUser(/*uid=*/0, Request::LIST_FORKS).forks_size(), 1);
  EXPECT_FALSE(ReadFork().record.is_killed() || ReadResultRecord().is_collected());
}

TEST_F(AdminServerTest, NamesBothProtocolVersionsOnAMismatch) {
  EXPECT_THAT(CallAsUser(getuid(), Request::LIST_HOSTS, /*version=*/7).error_message(),
              HasSubstr(absl::StrCat("uses admin protocol version 7, but flockforkd uses version ",
                                     kAdminProtocolVersion)));
}

TEST_F(AdminServerTest, ListsHostsWithTheirClones) {
  StopHost(3);
  const std::vector<proto::HostStatus> hosts = GetValue(client_.ListHosts());
  ASSERT_EQ(hosts.size(), kHostCount);
  EXPECT_EQ(hosts[0].clone_count(), 0);
  EXPECT_EQ(hosts[2].clone_count(), 1);
  EXPECT_FALSE(hosts[3].is_up());
}

// Like a daemon before 0.5, a TestHost does not implement AnnounceDrain.
TEST_F(AdminServerTest, DrainingHostLooksIdleIfItLacksTheCallButNotIfItIsUnreachable) {
  ASSERT_OK(client_.ChangeHost(Request::DRAIN_HOST, "host3"));
  const auto read_served_fork_count = [&] {
    return GetValue(client_.ListHosts()).at(3).served_fork_count();
  };
  EXPECT_TRUE(WaitUntil([&] { return read_served_fork_count() == 0; }));
  GetHost(3).server->Shutdown(std::chrono::system_clock::now());
  EXPECT_TRUE(WaitUntil([&] { return read_served_fork_count() == 1; }));
}

TEST_F(AdminServerTest, RemovesAFinishedForkWhoseLostCloneServedANestedFork) {
  const auto end_without_exit = [](const proto::ForkRecord&, proto::MemberRecord& clone) {
    clone.set_state(proto::MemberRecord::SUCCEEDED);
    clone.mutable_usage()->set_cpu_us(1);
    return true;
  };
  GetValue(store_.UpdateMember("f", 1, end_without_exit, GetTestDeadline()));
  FinishFork("f", GetUnixMicroseconds());
  EXPECT_OK(client_.RemoveFork("f"));
}

TEST_F(AdminServerTest, OnlyRootRemovesAForkWithACorruptRecord) {
  GetValue(RunOperations(store_.GetEtcdClient(), {MakePut(GetRecordKey("f"), "\xff")},
                         GetTestDeadline()));
  EXPECT_EQ(client_.InspectFork("f").status().code(), StatusCode::kDataLoss);
  const bool is_root = geteuid() == 0;
  EXPECT_EQ(client_.RemoveFork("f").ok(), is_root);
  EXPECT_EQ(client_.InspectFork("f").status().code(),
            is_root ? StatusCode::kNotFound : StatusCode::kDataLoss);
}

TEST_F(AdminServerTest, WaitTimesOutAndThenOutlastsItsDaemon) {
  EXPECT_EQ(client_.WaitForFork("f", Clock::now()).status().code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(client_.WaitForFork("e", GetTestDeadline()).status().code(), StatusCode::kNotFound);
  const auto other_server = StartServer(3);
  int observation_count = 0;
  const auto stop_daemon_and_kill = [&](const proto::ForkDetails&) {
    if (++observation_count != 2) return absl::OkStatus();
    server_.reset();
    return store_.KillFork("f", GetTestDeadline());
  };
  EXPECT_EQ(GetValue(client_.WaitForFork("f", GetTestDeadline(), stop_daemon_and_kill)).state(),
            proto::ForkSummary::FAILED);
  EXPECT_EQ(GetValue(client_.ListForks()).at(0).state(), proto::ForkSummary::FAILED);
}

TEST_F(AdminServerTest, ResultStreamResumesAtAnotherDaemon) {
  CommitResult();
  const auto other_server = StartServer(3);
  std::string text;
  ASSERT_OK(client_.ReadResult("f", 1, [&](auto bytes) {
    server_.reset();
    return AppendTo(text)(bytes);
  }));
  EXPECT_TRUE(text == text_);
  text.clear();
  ASSERT_OK(client_.ReadResult("f", 1, AppendTo(text), /*offset=*/5, /*size=*/10));
  EXPECT_EQ(text, text_.substr(5, 10));
  EXPECT_EQ(client_.ReadResult("f", 2, AppendTo(text)).code(), StatusCode::kNotFound);
}

TEST_F(AdminServerTest, ForkWithFreedResultsKeepsRecordsAndLogsUntilItsRemoval) {
  const proto::ResultRecord record = CommitResult();
  const auto log = GetValue(CloneLog::Create(*GetHost(2).directory, "f", text_.size()));
  ASSERT_OK(log->AssignAttempt(2, 1));
  ASSERT_OK(WriteFully(log->GetFd(), std::as_bytes(std::span(text_))));
  log->FinishLog();

  // The record that `flockfork map` of release 0.3.0 leaves.
  const auto free_result = [](uint32_t /*clone_id*/, proto::MemberRecord& clone) {
    if (clone.result().replica_hosts().empty()) return false;
    clone.mutable_result()->clear_replica_hosts();
    return true;
  };
  GetValue(store_.UpdateClones("f", free_result, GetTestDeadline()));
  ASSERT_TRUE(fs::remove(GetReplicaPath(2, record)));
  std::string text;
  EXPECT_THAT(client_.ReadResult("f", 1, AppendTo(text)).ToString(), HasSubstr("has been freed"));
  EXPECT_EQ(GetValue(client_.InspectFork("f")).members(1).state(), proto::MemberRecord::SUCCEEDED);
  ASSERT_OK(client_.ReadLog("f", 2, 1, AppendTo(text)));
  EXPECT_TRUE(text == text_);

  FinishFork("f", GetUnixMicroseconds());
  ASSERT_OK(client_.RemoveFork("f"));
  EXPECT_TRUE(WaitUntil([&] { return fs::is_empty(GetDataPath(2) / "forks"); }));
  EXPECT_EQ(client_.InspectFork("f").status().code(), StatusCode::kNotFound);
}

TEST_F(AdminServerTest, NamesTheSocketWhenNoDaemonRuns) {
  server_.reset();
  EXPECT_THAT(client_.ListHosts().status().ToString(),
              HasSubstr("no flockforkd listens on " + GetSocketPath(0)));
}

}  // namespace
}  // namespace flockfork
