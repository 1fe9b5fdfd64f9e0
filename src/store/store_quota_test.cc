#include "store/store_quota.h"

#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include <csignal>

#include "etcd_member/etcd_quota.h"
#include "proto/etcd.grpc.pb.h"
#include "store/fork_catalog.h"
#include "store/fork_store.h"
#include "store/host_registry.h"
#include "store/schema.h"
#include "store/testing/fake_etcd.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

constexpr int64_t kQuotaBytes = 4 << 20;
constexpr int64_t kValueBytes = 64 << 10;

class StoreQuotaTest : public ::testing::Test {
 protected:
  static void SetUpTestSuite() {
    setenv("ETCD_QUOTA_BACKEND_BYTES", absl::StrCat(kQuotaBytes).c_str(), /*overwrite=*/1);
    // The database's size then follows each write.
    setenv("ETCD_BACKEND_BATCH_LIMIT", "1", /*overwrite=*/1);
    signal(SIGPIPE, SIG_IGN);
  }

  StoreQuotaTest() {
    client_.SetQuotaReader([this] {
      const TlsFiles& tls = etcd_.GetTlsFiles();
      return ReadEtcdQuota({tls.ca_path, tls.certificate_path, tls.key_path}, etcd_.GetEndpoints());
    });
    GetValue(store_.WriteRecord(MakeTestRecord("f", 1), 0, 0, GetTestDeadline()));
  }

  // The key is deleted with the fork.
  absl::Status PutValue(int index) {
    const std::string key = absl::StrCat(GetJobPrefix("f"), index);
    return RunOperations(client_, {MakePut(key, std::string(kValueBytes, 'x'))}, Clock::now() + 1s)
        .status();
  }

  void FillDatabase(int key_count) {
    int index = 0;
    ASSERT_TRUE(WaitUntil([&] {
      return absl::StrContains(PutValue(index++ % key_count).message(), "space exceeded");
    }));
  }

  void RemoveFork() {
    const ForkState state = GetValue(store_.ReadFork("f", GetTestDeadline()));
    EXPECT_OK(ForkCatalog(client_).DeleteFork(state, GetTestDeadline()).status());
  }

  absl::Status RegisterHost() {
    proto::HostRecord record;
    record.mutable_host()->set_name("host0");
    return HostRegistry::Register(client_, record, GetTestDeadline()).status();
  }

  TestEtcd etcd_;
  EtcdClient& client_ = etcd_.GetClient();
  ForkStore store_{client_};
  StoreQuota quota_{client_};
};

TEST_F(StoreQuotaTest, ForksAreRefusedAboveHalfTheQuotaUntilARemoval) {
  int index = 0;
  while (index * kValueBytes < kQuotaBytes / 4) PutValue(index++).IgnoreError();
  EXPECT_OK(quota_.CheckRoomForFork(GetTestDeadline()));
  while (index * kValueBytes < kQuotaBytes * 9 / 16) PutValue(index++).IgnoreError();
  EXPECT_TRUE(absl::IsResourceExhausted(quota_.CheckRoomForFork(GetTestDeadline())));
  RemoveFork();
  EXPECT_OK(quota_.CheckRoomForFork(GetTestDeadline()));
}

TEST_F(StoreQuotaTest, HostRegistersAfterHistoryHasFilledTheDatabase) {
  FillDatabase(/*key_count=*/1);
  EXPECT_OK(RegisterHost());
}

TEST_F(StoreQuotaTest, HostRegistersIfItsOwnWriteRaisesTheAlarm) {
  const auto clear_alarms = [this] {
    etcd::Maintenance::Stub stub(etcd_.GetChannels().CreateEtcdChannel(etcd_.GetEndpoints()[0]));
    grpc::ClientContext list_context;
    etcd::AlarmResponse listing;
    ASSERT_TRUE(stub.Alarm(&list_context, {}, &listing).ok());
    for (const etcd::AlarmResponse::Alarm& alarm : listing.alarms()) {
      etcd::AlarmRequest request;
      request.set_action(etcd::AlarmRequest::DEACTIVATE);
      request.set_member_id(alarm.member_id());
      request.set_type(etcd::AlarmRequest::NO_SPACE);
      grpc::ClientContext context;
      etcd::AlarmResponse response;
      ASSERT_TRUE(stub.Alarm(&context, request, &response).ok());
    }
  };
  // Ends with a database that has no room even for an empty value.
  for (const size_t value_bytes : {kValueBytes, kValueBytes / 64, int64_t{0}}) {
    absl::Status status;
    while (!absl::StrContains(status.message(), "space exceeded")) {
      const etcd::Operation put = MakePut("key", std::string(value_bytes, 'x'));
      status = RunOperations(client_, {put}, Clock::now() + 1s).status();
    }
    clear_alarms();
  }
  EXPECT_OK(RegisterHost());
}

TEST_F(StoreQuotaTest, RemovalEmptiesADatabaseThatIsFullOfKeys) {
  FillDatabase(/*key_count=*/INT_MAX);
  RemoveFork();
  EXPECT_OK(ForkCatalog(client_).ReadTombstone("f", GetTestDeadline()).status());
  EXPECT_OK(RegisterHost());
}

TEST(DefragmentationTest, OmitsAMemberThatMayBeInstallingASnapshot) {
  FakeEtcd etcd;
  etcd.members[1].is_lagging = true;
  StoreQuota(etcd.GetClient()).ReclaimSpace(GetTestDeadline()).IgnoreError();
  for (const FakeEtcd::Member& member : etcd.members) {
    EXPECT_NE(member.is_defragmented.load(), member.is_lagging.load());
  }
}

}  // namespace
}  // namespace flockfork
