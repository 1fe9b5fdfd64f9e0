// The record of a fork before its commit.
#pragma once

#include <string>

#include "cluster/guest_process.h"
#include "cluster/launch/fork_request.h"
#include "cluster/member/messenger.h"
#include "store/fork_store.h"

namespace flockfork {

// Returns a record with a new fork ID, in the phase PREPARING.
proto::ForkRecord MakeForkRecord(const ForkRequest& request, const PeerIdentity& guest,
                                 const proto::HostReference& this_host);

MemberIdentity GetParentIdentity(const proto::ForkRecord& record);

// Decides the outcome of a fork whose commit may be in flight: aborts it unless it is committed.
// Returns its state if it is committed, Aborted if it never will be, or Unavailable at `deadline`.
absl::StatusOr<ForkState> ResolveFork(ForkStore& forks, const std::string& fork_id,
                                      const std::string& abort_reason, TimePoint deadline);

}  // namespace flockfork
