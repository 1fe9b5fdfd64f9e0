#include <gmock/gmock.h>

#include <future>

#include "admin/admin_server.h"
#include "base/sleep.h"
#include "client/admin_client.h"
#include "client/parent_listener.h"
#include "images/parent_directory.h"
#include "images/parent_service.h"
#include "results/testing/test_pool.h"

namespace flockfork {
namespace {

using absl::StatusCode;

constexpr pid_t kParentPid = 7;

// A `flockfork serve` that echoes each call, except that it holds "wait" until it is canceled.
class EchoParent {
 public:
  explicit EchoParent(const std::string& socket_path) : listener_(socket_path, "echo", "echo {}") {
    EXPECT_OK(listener_.ClaimName());
    listener_.AnnounceProcess(kParentPid, /*image_bytes=*/4096);
    exit_status = std::async(std::launch::async, [this] {
      return listener_.ServeCalls(std::bind_front(&EchoParent::HandleCall, this),
                                  stop_source_.get_token());
    });
  }
  ~EchoParent() {
    stop_source_.request_stop();
    exit_status.wait();
  }

  std::atomic<int> waiting_call_count = 0;
  std::shared_future<absl::Status> exit_status;

 private:
  absl::StatusOr<std::string> HandleCall(const std::string& payload,
                                         const std::stop_token& stop_token) {
    if (payload == "fail") return absl::OutOfRangeError("refused");
    if (payload == "wait") {
      ++waiting_call_count;
      SleepUnlessStopped(1h, stop_token);
      --waiting_call_count;
    }
    return payload;
  }

  ParentListener listener_;
  std::stop_source stop_source_;
};

class ParentsTest : public TestPool {
 protected:
  // The parts of a daemon that serve resident parents.
  struct Daemon {
    Daemon(TestEtcd& etcd, TestHost& host, const std::string& socket_path)
        : service(host.registry->GetHost().incarnation(), [](uid_t, pid_t pid) { return 2 * pid; }),
          context{etcd.GetClient(), etcd.GetChannels(), *host.registry,
                  host.hosts,       *host.directory,    service} {
      host.server->Shutdown(std::chrono::system_clock::now());
      const proto::HostReference& reference = host.registry->GetHost();
      rpc_server = GetValue(etcd.GetChannels().StartServer(reference.address(),
                                                           reference.control_port(), {&service}));
      admin_server = GetValue(AdminServer::Start(context, {.socket_path = socket_path}));
    }
    ~Daemon() { rpc_server->Shutdown(std::chrono::system_clock::now()); }

    ParentService service;
    HostContext context;
    std::unique_ptr<grpc::Server> rpc_server;
    std::unique_ptr<AdminServer> admin_server;
  };

  std::string GetSocketPath(int index) const { return GetDataPath(index) / "admin.sock"; }
  absl::Status ClaimNameAtOtherHost(const std::string& name) const {
    return ParentListener(GetSocketPath(1), name, "").ClaimName();
  }

  Daemon parent_daemon_{etcd_, GetHost(0), GetSocketPath(0)};
  Daemon other_daemon_{etcd_, GetHost(1), GetSocketPath(1)};
  std::optional<EchoParent> parent_{GetSocketPath(0)};
  const AdminClient client_{{GetSocketPath(1)}};
  ParentDirectory directory_{other_daemon_.context};
};

TEST_F(ParentsTest, RelaysResponsesAndErrorsFromAnotherHost) {
  EXPECT_EQ(GetValue(client_.CallParent("echo", "text")), "text");
  EXPECT_EQ(client_.CallParent("echo", "fail").status(), absl::OutOfRangeError("refused"));
  EXPECT_EQ(client_.CallParent("other", "text").status().code(), StatusCode::kNotFound);
}

TEST_F(ParentsTest, WaitingCallBlocksNoOtherAndIsCanceledWithItsCaller) {
  const auto is_canceled = [this] {
    return parent_->waiting_call_count == 1 && client_.CallParent("echo", "text").ok();
  };
  EXPECT_EQ(directory_.CallParent(getuid(), "echo", "wait", is_canceled).status().code(),
            StatusCode::kCancelled);
  EXPECT_TRUE(WaitUntil([this] { return parent_->waiting_call_count == 0; }));
}

TEST_F(ParentsTest, NameIsInUseUntilItsParentEnds) {
  EXPECT_EQ(ClaimNameAtOtherHost("echo").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(ClaimNameAtOtherHost("a/b").code(), StatusCode::kInvalidArgument);
  EXPECT_OK(client_.CallParent("echo", "text").status());
  parent_.reset();
  EXPECT_TRUE(GetValue(client_.ListParents()).empty());
  EXPECT_OK(ClaimNameAtOtherHost("echo"));
}

TEST_F(ParentsTest, ParentEndsIfItsNameWasTakenWhileItsHostHadNoLease) {
  ParentCatalog catalog(etcd_.GetClient());
  ASSERT_OK(catalog.DeleteRecord(
      GetValue(catalog.ReadEntry(getuid(), "echo", GetTestDeadline())).record, GetTestDeadline()));
  const EchoParent successor(GetSocketPath(1));
  ASSERT_OK(etcd_.GetClient().RevokeLease(GetHost(0).registry->GetLeaseId(), GetTestDeadline()));
  ASSERT_EQ(parent_->exit_status.wait_until(GetTestDeadline()), std::future_status::ready);
  EXPECT_EQ(parent_->exit_status.get().code(), StatusCode::kAlreadyExists);
  EXPECT_OK(client_.CallParent("echo", "text").status());
}

TEST_F(ParentsTest, AnotherUserCanNeitherListNorCallAParent) {
  ASSERT_TRUE(WaitUntil([this] { return !GetValue(client_.ListParents()).empty(); }));
  EXPECT_EQ(GetValue(directory_.ListParents({.uid = 0})).at(0).warm_host_count(), 2 * kParentPid);
  const uid_t other_uid = getuid() + 1;
  EXPECT_TRUE(GetValue(directory_.ListParents({.uid = other_uid})).empty());
  EXPECT_EQ(directory_.CallParent(other_uid, "echo", "text", [] { return false; }).status().code(),
            StatusCode::kNotFound);
}

}  // namespace
}  // namespace flockfork
