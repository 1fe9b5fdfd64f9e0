// One fork's slow operation or shortage must not stall the host.
#include "cluster/host/fork_table.h"

#include <sys/resource.h>

#include <future>

#include "cluster/control/state_update.h"
#include "cluster/host/testing/host_fixture.h"

namespace flockfork {
namespace {

constexpr char kForkId[] = "0123456789abcdef";

enum class SlowOperation { kCacheEviction, kGroupUpdate };

class ForkTableTest : public HostFixture {
 protected:
  [[nodiscard]] bool WaitForEnd(const std::string& fork_id) {
    return WaitUntil([&] { return table_.FindFork(fork_id) == nullptr; });
  }

  ForkTable table_{context_};
};

TEST_F(ForkTableTest, ParticipantThatStartedWithoutFreeDescriptorsEnds) {
  // UBSan needs a pipe for its first check of each dynamic type.
  table_.JoinFork(kForkId).reset();
  ASSERT_TRUE(WaitForEnd(kForkId));

  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{3, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  auto participant = table_.JoinFork(kForkId);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::this_thread::sleep_for(100ms);  // Lets its thread begin to wait.
  participant.reset();
  EXPECT_TRUE(WaitForEnd(kForkId));
}

TEST_F(ForkTableTest, UnusedReservationEndsWithoutTheCoordinatorKey) {
  proto::ForkRecord record;
  record.set_fork_id(kForkId);
  ASSERT_OK(forks_.WriteRecord(record, 0, /*lease_id=*/0, GetTestDeadline()).status());
  proto::ReserveCloneRequest reservation;
  reservation.set_lifetime_ms(3'600'000);
  ASSERT_TRUE(GetValue(table_.JoinFork(kForkId)->ReserveClone(reservation)).is_reserved());
  EXPECT_TRUE(WaitForEnd(kForkId));
}

class SlowStandbyTest : public ForkTableTest, public testing::WithParamInterface<SlowOperation> {
 protected:
  // Restores and releases clone 1 of a committed fork.
  void SetUp() override {
    const auto wait_while_blocked = [this] {
      if (is_blocked_) has_blocked_ = true;
      is_blocked_.wait(true);
    };
    if (GetParam() == SlowOperation::kCacheEviction) on_memory_change_ = wait_while_blocked;
    const std::shared_ptr<Snapshot> snapshot = CaptureEchoGuest();
    host_.GetTransport().SetSource(snapshot);
    spec_ = MakeGenerationSpec(snapshot->GetDescriptor());

    const auto participant = table_.JoinFork(kForkId);
    proto::ReserveCloneRequest reservation;
    reservation.set_lifetime_ms(60'000);
    reservation.set_memory_bytes(1 << 20);
    ASSERT_OK(participant->ReserveClone(reservation).status());
    proto::RestoreCloneRequest restore;
    *restore.mutable_generation() = spec_;
    ASSERT_OK(participant->RestoreClone(restore));
    if (GetParam() == SlowOperation::kGroupUpdate) {
      host_.GetTransport().GetLastSession().SetGroupUpdateHook(wait_while_blocked);
    }

    proto::ForkRecord record;
    record.set_fork_id(kForkId);
    record.set_phase(proto::ForkRecord::COMMITTED);
    *record.add_clone_hosts() = this_host_;
    proto::ReleaseCloneRequest release;
    release.set_clone_id(1);
    release.set_attempt(1);
    release.set_clone_count(1);
    release.set_assignment_revision(GetValue(forks_.WriteRecord(
        record, /*expected_revision=*/0, registry_->GetLeaseId(), GetTestDeadline())));
    ASSERT_OK(participant->ReleaseClone(release));
  }

  absl::Status SendHeartbeat(const std::string& fork_id) {
    FF_ASSIGN_OR_RETURN(const ForkState state, forks_.ReadFork(kForkId, GetTestDeadline()));
    proto::HeartbeatRequest heartbeat;
    heartbeat.mutable_clone()->set_member_id(1);
    heartbeat.mutable_clone()->set_attempt(1);
    *heartbeat.mutable_state_update() =
        EncodeStateUpdate(state, state.record.SerializeAsString(), /*known_revision=*/0);
    return table_.JoinFork(fork_id)->HandleHeartbeat(heartbeat);
  }

  void UpdateRecord(const std::function<void(proto::ForkRecord&)>& mutate) {
    const auto apply_mutation = [&](proto::ForkRecord& record) {
      mutate(record);
      return true;
    };
    EXPECT_OK(forks_.UpdateRecord(kForkId, apply_mutation, GetTestDeadline()).status());
  }

  proto::GenerationSpec spec_;
  std::atomic<bool> is_blocked_ = false;
  std::atomic<bool> has_blocked_ = false;
};

TEST_P(SlowStandbyTest, DelaysNeitherHeartbeatsNorFencing) {
  is_blocked_ = true;
  auto preparation = std::async(std::launch::async, [this] {
    proto::PrepareStandbyRequest request;
    *request.mutable_generation() = spec_;
    // Admission evicts only if the standby needs more memory than the clone has reserved.
    request.mutable_generation()->set_memory_bytes(admission_.GetUsage().memory_bytes);
    return table_.JoinFork(kForkId)->PrepareStandby(request);
  });
  EXPECT_TRUE(WaitUntil([this] { return has_blocked_.load(); }));

  auto heartbeats = std::async(std::launch::async, [this] {
    EXPECT_OK(SendHeartbeat(kForkId));
    EXPECT_TRUE(absl::IsNotFound(SendHeartbeat("fedcba9876543210")));
  });
  EXPECT_EQ(heartbeats.wait_until(GetTestDeadline()), std::future_status::ready);
  // Without further heartbeats, the kill arrives through the etcd watcher.
  UpdateRecord([](proto::ForkRecord& record) { record.set_is_killed(true); });
  EXPECT_TRUE(WaitUntil([this] {
    return GetValue(forks_.ReadFork(kForkId, GetTestDeadline())).members[1].has_exited();
  }));

  is_blocked_ = false;
  is_blocked_.notify_all();
  EXPECT_OK(preparation.get());
  UpdateRecord([](proto::ForkRecord& record) { record.set_phase(proto::ForkRecord::FINISHED); });
  EXPECT_TRUE(WaitForEnd(kForkId));
  EXPECT_EQ(admission_.GetUsage().memory_bytes, 0);
}

INSTANTIATE_TEST_SUITE_P(, SlowStandbyTest,
                         testing::Values(SlowOperation::kCacheEviction,
                                         SlowOperation::kGroupUpdate));

}  // namespace
}  // namespace flockfork
