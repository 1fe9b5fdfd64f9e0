// Tells whether a committed fork waits for hosts.
#pragma once

#include <algorithm>

#include "proto/admin.pb.h"

namespace flockfork {

inline constexpr char kPreemptionWaitReason[] =
    "waiting for hosts, because other forks or a drain have preempted its clones";

inline bool HasLostAllHosts(const proto::ForkDetails& fork) {
  const auto is_placed = [](const proto::MemberRecord& clone) {
    return clone.has_host() && !clone.has_exited() && !clone.is_frozen();
  };
  return fork.state() == proto::ForkSummary::RUNNING &&
         fork.record().task_outcome() == proto::ForkRecord::NO_TASK_OUTCOME &&
         std::none_of(fork.members().begin() + 1, fork.members().end(), is_placed);
}

inline bool IsWaitingAfterPreemption(const proto::ForkDetails& fork) {
  const auto is_preempted = [](const proto::MemberRecord& clone) {
    return clone.is_frozen() || (clone.is_suspended() && !clone.has_host());
  };
  return std::ranges::any_of(fork.members(), is_preempted) && HasLostAllHosts(fork);
}

}  // namespace flockfork
