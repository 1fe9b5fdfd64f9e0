#include "cluster/control/state_update.h"

#include <gtest/gtest.h>

#include "base/test_support.h"
#include "cluster/fork_view.h"

namespace flockfork {
namespace {

class StateUpdateTest : public ::testing::Test {
 protected:
  StateUpdateTest() {
    proto::ForkRecord record;
    record.set_phase(proto::ForkRecord::COMMITTED);
    for (const char* name : {"host1", "host2"}) record.add_clone_hosts()->set_name(name);
    state_ = MakeInitialState(record, /*revision=*/10);
  }

  void SetAttempt(uint32_t clone_id, uint32_t attempt) {
    state_.members[clone_id].set_attempt(attempt);
    state_.member_revisions[clone_id] = ++state_.revision;
  }
  proto::ForkStateUpdate EncodeChange(int64_t known_revision) const {
    return EncodeStateUpdate(state_, state_.record.SerializeAsString(), known_revision);
  }
  void ApplyChange(const proto::ForkStateUpdate& change) {
    view_.ApplyState(GetValue(DecodeStateUpdate(change, *view_.GetState())));
  }

  ForkState state_;
  ForkView view_{[] {}};
};

TEST_F(StateUpdateTest, LaterChangesOmitWhatTheHostHas) {
  SetAttempt(1, 2);
  ApplyChange(EncodeChange(/*known_revision=*/0));
  SetAttempt(2, 3);
  const proto::ForkStateUpdate change = EncodeChange(/*known_revision=*/11);
  EXPECT_TRUE(change.serialized_record().empty());
  EXPECT_EQ(change.members_size(), 1);
  ApplyChange(change);
  EXPECT_EQ(view_.GetState()->members[1].attempt(), 2);
  EXPECT_EQ(view_.GetState()->members[2].attempt(), 3);
  EXPECT_EQ(view_.GetState()->members[2].host().name(), "host2");
}

TEST_F(StateUpdateTest, DelayedChangeDoesNotUndoANewerOne) {
  const proto::ForkStateUpdate delayed_change = EncodeChange(/*known_revision=*/0);
  state_.record.set_is_killed(true);
  state_.record_revision = ++state_.revision;
  ApplyChange(EncodeChange(/*known_revision=*/0));
  ApplyChange(delayed_change);
  EXPECT_TRUE(view_.GetState()->record.is_killed());
}

TEST_F(StateUpdateTest, RefusesAMemberThatTheRecordDoesNotList) {
  proto::ForkStateUpdate change = EncodeChange(/*known_revision=*/0);
  change.add_members()->set_member_id(3);
  EXPECT_TRUE(absl::IsInvalidArgument(DecodeStateUpdate(change, {}).status()));
}

}  // namespace
}  // namespace flockfork
