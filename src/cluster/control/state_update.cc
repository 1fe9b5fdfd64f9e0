#include "cluster/control/state_update.h"

namespace flockfork {

proto::ForkStateUpdate EncodeStateUpdate(const ForkState& state,
                                         const std::string& serialized_record,
                                         int64_t known_revision) {
  proto::ForkStateUpdate update;
  update.set_revision(state.revision);
  update.set_record_revision(state.record_revision);
  if (state.record_revision > known_revision) update.set_serialized_record(serialized_record);
  for (uint32_t member_id = 0; member_id < state.members.size(); ++member_id) {
    if (state.member_revisions[member_id] <= known_revision) continue;
    proto::ForkStateUpdate::Member& member = *update.add_members();
    member.set_member_id(member_id);
    member.set_revision(state.member_revisions[member_id]);
    *member.mutable_record() = state.members[member_id];
  }
  return update;
}

absl::StatusOr<ForkState> DecodeStateUpdate(const proto::ForkStateUpdate& update,
                                            const ForkState& known) {
  const bool has_record = !update.serialized_record().empty();
  proto::ForkRecord record;
  if (has_record && !record.ParseFromString(update.serialized_record())) {
    return absl::InvalidArgumentError("serialized_record is not a ForkRecord");
  }
  ForkState state = MakeInitialState(has_record ? record : known.record, update.record_revision());
  state.revision = update.revision();
  for (const proto::ForkStateUpdate::Member& member : update.members()) {
    if (member.member_id() >= state.members.size()) {
      return absl::InvalidArgumentError("member_id exceeds the record's clone count");
    }
    state.members[member.member_id()] = member.record();
    state.member_revisions[member.member_id()] = member.revision();
  }
  return state;
}

}  // namespace flockfork
