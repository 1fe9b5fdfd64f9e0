#include "cluster/member/local_member.h"

#include <thread>

#include "cluster/guest_error.h"
#include "cluster/host/testing/host_fixture.h"

namespace flockfork {
namespace {

// The view follows no watch, as on a host that was cut off from etcd.
class LocalMemberTest : public HostFixture {
 protected:
  void CreateFork(const proto::ForkRecord& record) {
    GetValue(forks_.WriteRecord(record, 0, 0, GetTestDeadline()));
    view_->ApplyState(GetValue(forks_.ReadFork("f", GetTestDeadline())));
  }

  void ChangeClone(const std::function<void(proto::MemberRecord&)>& change) {
    const auto mutate = [&](const proto::ForkRecord&, proto::MemberRecord& clone) {
      change(clone);
      return true;
    };
    GetValue(forks_.UpdateMember("f", 1, mutate, GetTestDeadline()));
  }

  const std::shared_ptr<ForkView> view_ = std::make_shared<ForkView>([] {});
};

TEST_F(LocalMemberTest, JoinWaitsForAnAddedCloneThatTheViewLacks) {
  proto::ForkRecord record = MakeTestRecord("f", 1);
  record.set_is_elastic(true);
  CreateFork(record);
  record.add_clone_hosts()->set_name("host2");
  ASSERT_OK(forks_.ReplaceRecord(*view_->GetState(), record, GetTestDeadline()));
  ChangeClone([](auto& clone) { clone.set_state(proto::MemberRecord::SUCCEEDED); });

  LocalMember parent(context_, {.fork_id = "f", .attempt = 1, .clone_count = 1, .is_elastic = true},
                     false, view_);
  ASSERT_TRUE(WaitUntil([&] { return IsFinal(GetValue(parent.ReadMember(1))); }));
  EXPECT_TRUE(absl::IsDeadlineExceeded(parent.JoinClones({.deadline = Clock::now()}).status()));
}

TEST_F(LocalMemberTest, BarrierIgnoresAWithdrawnArrivalThatTheViewStillHas) {
  CreateFork(MakeTestRecord("f", 1));
  ChangeClone([](auto& clone) { clone.set_barrier_count(1); });
  view_->ApplyState(GetValue(forks_.ReadFork("f", GetTestDeadline())));
  ChangeClone([](auto& clone) { clone.set_barrier_count(0); });

  LocalMember parent(context_, {.fork_id = "f", .attempt = 1, .clone_count = 1}, false, view_);
  EXPECT_TRUE(absl::IsDeadlineExceeded(parent.GetBarrier().WaitBarrier(
      {.deadline = Clock::now()}, {absl::OkStatus, absl::OkStatus})));
  EXPECT_EQ(GetValue(forks_.ReadFork("f", GetTestDeadline())).members[0].barrier_count(), 0);
}

TEST_F(LocalMemberTest, ReplyWaitsUntilTheViewHasTheSendersAttempt) {
  CreateFork(MakeTestRecord("f", 1));
  LocalMember parent(context_, {.fork_id = "f", .attempt = 1, .clone_count = 1}, false, view_);
  proto::DeliverMessageRequest request;
  request.mutable_source()->set_member_id(1);
  request.mutable_source()->set_attempt(2);
  request.set_sequence_number(1);
  ASSERT_OK(parent.GetMessenger().AcceptMessage(request));
  // The first check of the limit updates the view. No host receives the message.
  const auto update_view = [this] {
    ChangeClone([](auto& clone) { clone.set_attempt(2); });
    view_->ApplyState(GetValue(forks_.ReadFork("f", GetTestDeadline())));
  };
  std::jthread updater;
  const auto start_updater = [&] {
    if (!updater.joinable()) updater = std::jthread(update_view);
    return false;
  };
  EXPECT_FALSE(
      parent.GetMessenger()
          .SendMessage(1, 0, [] { return std::string(); }, {Clock::now() + 1s, start_updater})
          .ok());
}

TEST_F(LocalMemberTest, ReceiveFailsInAFinishedForkWhoseCloneReportedNoExit) {
  proto::ForkRecord record = MakeTestRecord("f", 1);
  CreateFork(record);
  ChangeClone([](auto& clone) { clone.set_state(proto::MemberRecord::SUCCEEDED); });
  record.set_phase(proto::ForkRecord::FINISHED);
  ASSERT_OK(forks_.ReplaceRecord(*view_->GetState(), record, GetTestDeadline()));
  view_->ApplyState(GetValue(forks_.ReadFork("f", GetTestDeadline())));
  LocalMember parent(context_, {.fork_id = "f", .attempt = 1, .clone_count = 1}, false, view_);
  const absl::Status status = parent.GetMessenger().ReceiveMessage(
      {.deadline = Clock::now()}, {.waits_without_limit = true}, nullptr);
  EXPECT_EQ(GetGuestErrorNumber(status), EHOSTDOWN);
}

}  // namespace
}  // namespace flockfork
