#include "store/host_registry.h"

#include <gmock/gmock.h>

#include "proto/index.pb.h"
#include "store/etcd/etcd_requests.h"
#include "store/etcd/etcd_watcher.h"
#include "store/fork_store.h"
#include "store/host_catalog.h"
#include "store/host_directory.h"
#include "store/schema.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

using ::testing::HasSubstr;

class HostRegistryTest : public ::testing::Test {
 protected:
  absl::StatusOr<std::unique_ptr<HostRegistry>> Register(uint64_t incarnation,
                                                         const std::string& address = "10.0.0.1") {
    proto::HostRecord record;
    record.mutable_host()->set_name("host0");
    record.mutable_host()->set_incarnation(incarnation);
    record.mutable_host()->set_address(address);
    record.set_platform(absl::StrCat("platform ", incarnation));
    return HostRegistry::Register(etcd_.GetClient(), record, deadline_);
  }

  int64_t GetRevision() {
    return GetValue(etcd_.GetClient().ReadRange(MakeKeyRead("/"), deadline_)).header().revision();
  }

  TestEtcd etcd_;
  HostCatalog catalog_{etcd_.GetClient()};
  HostDirectory directory_{etcd_.GetClient()};
  const TimePoint deadline_ = GetTestDeadline();
};

TEST_F(HostRegistryTest, WithdrawnHostIsListedAsDownUntilItIsForgotten) {
  const auto registry = GetValue(Register(1));
  EXPECT_EQ(GetValue(directory_.FindLiveHost("host0", deadline_)).incarnation(), 1);
  EXPECT_EQ(catalog_.ForgetHost("host0", deadline_).code(), absl::StatusCode::kFailedPrecondition);
  std::atomic<int> change_count = 0;
  const auto subscription = directory_.SubscribeToChanges([&] { ++change_count; });
  registry->WithdrawHost();
  ASSERT_TRUE(WaitUntil([&] { return GetValue(directory_.GetLiveHosts(deadline_)).empty(); }));
  EXPECT_TRUE(WaitUntil([&] { return change_count > 0; }));
  EXPECT_FALSE(GetValue(catalog_.ListHosts(deadline_)).at(0).is_up);
  ASSERT_OK(catalog_.ForgetHost("host0", deadline_));
  EXPECT_TRUE(GetValue(catalog_.ListHosts(deadline_)).empty());
}

TEST_F(HostRegistryTest, RegistersAgainAfterItsLeaseEnds) {
  const auto registry = GetValue(Register(1));
  const int64_t lease_id = registry->GetLeaseId();
  ASSERT_OK(etcd_.GetClient().RevokeLease(lease_id, deadline_));
  ASSERT_TRUE(WaitUntil([&] { return registry->GetLeaseId() != lease_id; }));
  EXPECT_TRUE(GetValue(catalog_.ListHosts(deadline_)).at(0).is_up);
}

TEST_F(HostRegistryTest, SecondDaemonWithOneNameIsRefusedOrDisplacesTheFirst) {
  proto::HostRecord record;
  record.mutable_host()->set_name("host0");
  std::atomic<bool> is_displaced = false;
  EtcdClient& etcd = etcd_.GetClient();
  const auto registry =
      GetValue(HostRegistry::Register(etcd, record, deadline_, [&] { is_displaced = true; }));
  proto::HostRecord other = record;
  other.mutable_host()->set_control_port(1);
  const int64_t lease_id = GetValue(etcd.GrantLease(600s, deadline_));
  ASSERT_TRUE(WaitUntil([&] {
    etcd.RevokeLease(registry->GetLeaseId(), deadline_).IgnoreError();
    return catalog_.PublishHost(other, lease_id, deadline_).ok();
  }));
  EXPECT_TRUE(absl::IsAlreadyExists(HostRegistry::Register(etcd, record, deadline_).status()));
  EXPECT_TRUE(WaitUntil([&] { return is_displaced.load(); }));
}

TEST_F(HostRegistryTest, ListingsReturnTheCurrentPlatform) {
  GetValue(Register(1));
  const auto registry = GetValue(Register(2));
  EXPECT_EQ(GetValue(directory_.GetLiveHosts(deadline_)).at(0).platform(), "platform 2");
  EXPECT_EQ(GetValue(catalog_.ListHosts(deadline_)).at(0).record.platform(), "platform 2");
  EXPECT_EQ(GetValue(catalog_.CountLiveHosts(deadline_)), 1);
}

TEST_F(HostRegistryTest, CurrentListingWaitsForAWatchThatLacksADrain) {
  const auto registry = GetValue(Register(1));
  ASSERT_OK(directory_.GetLiveHosts(deadline_).status());
  std::atomic<bool> is_stalled = false;
  std::atomic<bool> is_released = false;
  // Stalls the thread that also delivers the directory's events.
  const auto watch = etcd_.GetClient().GetWatcher().WatchPrefix("/other", [&](const WatchUpdate&) {
    is_stalled = true;
    EXPECT_TRUE(WaitUntil([&] { return is_released.load(); }));
  });
  ASSERT_TRUE(WaitUntil([&] { return is_stalled.load(); }));
  ASSERT_OK(catalog_.SetDraining("host0", true, deadline_));
  EXPECT_FALSE(GetValue(directory_.GetLiveHosts(deadline_)).at(0).is_draining());
  const int64_t revision =
      GetValue(ForkStore(etcd_.GetClient()).ReadPoolActivity(/*affinity_key=*/0, deadline_))
          .drain_revision;
  EXPECT_FALSE(directory_.GetLiveHosts(Clock::now() + 100ms, revision).ok());
  is_released = true;
  EXPECT_TRUE(GetValue(directory_.GetLiveHosts(deadline_, revision)).at(0).is_draining());
}

TEST_F(HostRegistryTest, DrainSurvivesARestart) {
  GetValue(Register(1));
  ASSERT_OK(catalog_.SetDraining("host0", true, deadline_));
  const auto registry = GetValue(Register(2));
  EXPECT_TRUE(GetValue(directory_.GetLiveHosts(deadline_)).at(0).is_draining());
  ASSERT_OK(catalog_.SetDraining("host0", false, deadline_));
  EXPECT_TRUE(
      WaitUntil([&] { return !GetValue(directory_.GetLiveHosts(deadline_)).at(0).is_draining(); }));
}

TEST_F(HostRegistryTest, PreviousIncarnationIsDownEvenIfOnlyOtherKeysChange) {
  const auto registry = GetValue(Register(2));
  proto::HostReference previous = registry->GetHost();
  previous.set_incarnation(1);
  // Each query names a revision that no event of the hosts' watch will ever reach.
  EXPECT_TRUE(WaitUntil([&] {
    GetValue(RunOperations(etcd_.GetClient(), {MakePut("/other", "")}, deadline_));
    return directory_.GetHostStatus(previous, GetRevision()) == HostStatus::kCrashed;
  }));
  EXPECT_EQ(directory_.GetHostStatus(registry->GetHost(), GetRevision()), HostStatus::kUp);
  previous.set_address("10.0.0.2");
  EXPECT_EQ(directory_.GetHostStatus(previous, GetRevision()), HostStatus::kLeaseExpired);
}

TEST_F(HostRegistryTest, OrderlyShutdownIsKnownAfterLaterRestarts) {
  const proto::HostReference first = GetValue(Register(1))->GetHost();
  GetValue(Register(2));
  const auto registry = GetValue(Register(3));
  ASSERT_OK(directory_.GetLiveHosts(deadline_).status());
  EXPECT_EQ(directory_.GetHostStatus(first, GetRevision()), HostStatus::kShutDown);
}

TEST_F(HostRegistryTest, HostIsNotDownInAViewOlderThanTheRecordThatNamesIt) {
  ASSERT_OK(directory_.GetLiveHosts(deadline_).status());
  proto::HostReference host;
  host.set_name("host0");
  EXPECT_EQ(directory_.GetHostStatus(host, GetRevision() + 1), HostStatus::kUp);
}

TEST_F(HostRegistryTest, RefusesANameThatAnotherAddressUses) {
  const auto registry = GetValue(Register(1));
  EXPECT_THAT(Register(2, "10.0.0.2").status().ToString(),
              HasSubstr("the daemon at 10.0.0.1 is already registered as \"host0\""));
}

TEST_F(HostRegistryTest, RefusesAPoolOfAnotherFormatVersion) {
  proto::PoolRecord pool;
  pool.set_format_version(2);
  GetValue(
      RunOperations(etcd_.GetClient(), {MakePut(kPoolKey, pool.SerializeAsString())}, deadline_));
  EXPECT_THAT(Register(1).status().ToString(), HasSubstr("has format version 2"));
}

TEST_F(HostRegistryTest, JanitorRolePassesOnWhenItsLeaseEnds) {
  const int64_t first_lease = GetValue(etcd_.GetClient().GrantLease(600s, deadline_));
  const int64_t second_lease = GetValue(etcd_.GetClient().GrantLease(600s, deadline_));
  EXPECT_TRUE(GetValue(catalog_.ClaimJanitorRole("host0", first_lease, deadline_)));
  EXPECT_FALSE(GetValue(catalog_.ClaimJanitorRole("host1", second_lease, deadline_)));
  EXPECT_TRUE(GetValue(catalog_.ClaimJanitorRole("host0", first_lease, deadline_)));
  ASSERT_OK(etcd_.GetClient().RevokeLease(first_lease, deadline_));
  EXPECT_TRUE(GetValue(catalog_.ClaimJanitorRole("host1", second_lease, deadline_)));
}

}  // namespace
}  // namespace flockfork
