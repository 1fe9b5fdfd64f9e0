#include "store/fork_state.h"

#include <algorithm>

namespace flockfork {

bool ForkState::IsCommitted() const {
  return record.phase() == proto::ForkRecord::COMMITTED ||
         record.phase() == proto::ForkRecord::FINISHED;
}

size_t ForkState::CountClones(proto::MemberRecord::State state) const {
  if (members.empty()) return 0;
  return std::count_if(
      members.begin() + 1, members.end(),
      [state](const proto::MemberRecord& clone) { return clone.state() == state; });
}

proto::ForkSummary::State ForkState::GetOverallState() const {
  if (record.phase() == proto::ForkRecord::ABORTED) return proto::ForkSummary::FAILED;
  if (!IsCommitted() || CountClones(proto::MemberRecord::RUNNING) > 0) {
    return proto::ForkSummary::RUNNING;
  }
  return CountClones(proto::MemberRecord::FAILED) == 0 ? proto::ForkSummary::SUCCEEDED
                                                       : proto::ForkSummary::FAILED;
}

}  // namespace flockfork
