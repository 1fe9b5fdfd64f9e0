#include "cluster/member/member_rules.h"

#include <gmock/gmock.h>

#include "cluster/guest_error.h"

namespace flockfork {
namespace {

using proto::MemberRecord;
using testing::FieldsAre;

class MemberRulesTest : public testing::Test {
 protected:
  MemberRulesTest() {
    fork_.set_max_attempts(2);
    member_.set_attempt(1);
    member_.mutable_host()->set_name("host1");
  }

  int Commit(uint32_t attempt) {
    proto::ResultRecord result;
    result.set_attempt(attempt);
    const absl::Status status = AcceptResult(result, /*now_unix_us=*/1, member_);
    return status.ok() ? 0 : GetGuestErrorNumber(status);
  }

  proto::ForkRecord fork_;
  MemberRecord member_;
};

TEST_F(MemberRulesTest, RestartsUntilAttemptsAreExhaustedAndKeepsEachReason) {
  EndAttempt(fork_, {"first"}, 1, member_);
  EXPECT_FALSE(IsFinal(member_));
  EXPECT_FALSE(member_.has_host());
  EXPECT_TRUE(IsFenced(fork_, member_, 1));
  EXPECT_FALSE(IsFenced(fork_, member_, 2));
  EndAttempt(fork_, {"second"}, 2, member_);
  EXPECT_EQ(member_.state(), MemberRecord::FAILED);
  EXPECT_EQ(member_.failure_reason(), "second");
  ASSERT_EQ(member_.earlier_attempts_size(), 1);
  EXPECT_EQ(member_.earlier_attempts(0).failure_reason(), "first");
  EXPECT_EQ(member_.earlier_attempts(0).host_name(), "host1");
}

TEST_F(MemberRulesTest, PreemptedAttemptsDoNotCountAgainstMaxAttempts) {
  for (const bool is_preempted : {true, true, false, true}) {
    EndAttempt(fork_, {.failure_reason = "ended", .is_preempted = is_preempted}, 1, member_);
    ASSERT_FALSE(IsFinal(member_));
  }
  EndAttempt(fork_, {"second crash"}, 1, member_);
  EXPECT_EQ(member_.state(), MemberRecord::FAILED);
  EXPECT_EQ(member_.attempt(), 5);
}

TEST_F(MemberRulesTest, PreemptedCloneWithOneAttemptNeverStartsTwice) {
  fork_.set_max_attempts(1);
  EndAttempt(fork_, {.failure_reason = "shutdown", .is_preempted = true}, 1, member_);
  EXPECT_EQ(member_.state(), MemberRecord::FAILED);
}

TEST_F(MemberRulesTest, TaskCrashesUseNoAttemptAndKeepTheRecordBounded) {
  for (int index = 0; index < 2000; ++index) {
    EndAttempt(fork_, {.failure_reason = "crash", .is_task_crash = true}, 1, member_);
  }
  EXPECT_EQ(member_.earlier_attempts_size(), 128);
  EndAttempt(fork_, {"first crash"}, 1, member_);
  ASSERT_FALSE(IsFinal(member_));
  EndAttempt(fork_, {"second crash"}, 1, member_);
  EXPECT_EQ(member_.state(), MemberRecord::FAILED);
}

TEST_F(MemberRulesTest, PreemptionsEndAtTheAttemptLimit) {
  for (uint32_t attempt = 1; attempt <= guest_protocol::kMaxAttempts; ++attempt) {
    ASSERT_FALSE(IsFinal(member_));
    EndAttempt(fork_, {.failure_reason = "shutdown", .is_preempted = true}, 1, member_);
  }
  EXPECT_EQ(member_.state(), MemberRecord::FAILED);
}

TEST_F(MemberRulesTest, OutdatedRecordDoesNotFenceANewerAttempt) {
  EXPECT_FALSE(IsFenced(fork_, member_, 2));
}

TEST_F(MemberRulesTest, KilledCloneIsNotRestarted) {
  fork_.set_is_killed(true);
  EndAttempt(fork_, {"terminated by signal 9"}, 1, member_);
  EXPECT_EQ(member_.failure_reason(), kKilledReason);
  EXPECT_EQ(Commit(1), ESTALE);
}

TEST_F(MemberRulesTest, AcceptsOneResultFromTheCurrentAttempt) {
  EndAttempt(fork_, {"host lost"}, 1, member_);
  EXPECT_EQ(Commit(1), ESTALE);
  EXPECT_EQ(Commit(2), 0);
  EXPECT_EQ(Commit(2), EALREADY);
  EXPECT_EQ(Commit(1), ESTALE);
}

TEST_F(MemberRulesTest, CrashAfterTheCommitKeepsTheResult) {
  ASSERT_EQ(Commit(1), 0);
  EndAttempt(fork_, {"exited with status 1"}, 2, member_);
  EXPECT_EQ(member_.state(), MemberRecord::SUCCEEDED);
  EXPECT_TRUE(member_.has_result());
  EXPECT_TRUE(member_.has_exited());
}

TEST(BarrierTest, BreaksOnlyIfAFinalMemberNeverArrived) {
  std::vector<MemberRecord> members(2);
  members[1].set_barrier_count(1);
  members[1].set_state(MemberRecord::SUCCEEDED);
  EXPECT_THAT(GetBarrierState(members, 1), FieldsAre(BarrierState::kWaiting, 0));
  members[0].set_barrier_count(1);
  EXPECT_EQ(GetBarrierState(members, 1).kind, BarrierState::kComplete);
  EXPECT_THAT(GetBarrierState(members, 2), FieldsAre(BarrierState::kBroken, 1));
}

}  // namespace
}  // namespace flockfork
