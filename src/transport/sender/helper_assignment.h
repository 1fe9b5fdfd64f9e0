#pragma once

#include "transport/congestion/flow_controller.h"
#include "transport/peer_context.h"
#include "transport/sender/host_state.h"

namespace flockfork {

// One update of HostState::helpers for all hosts. A host keeps its helpers while they can help.
class HelperAssignment {
 public:
  struct GroupState {
    bool is_stream_busy = false;
    uint64_t warm_page_count = 0;  // See FindWarmPageCount.
  };

  // Withdraws the helpers that can no longer help.
  HelperAssignment(const PeerContext& context, HostStateMap& hosts,
                   const FlowController::MemberMap& members, GroupState group);

  // Gives `endpoint` as many helpers as it should have and the group can provide.
  void AddHelpers(Endpoint endpoint);

 private:
  bool CanHelp(Endpoint candidate) const;
  size_t GetHelperCount(const HostState& host) const;
  std::optional<Endpoint> SelectHelper(Endpoint endpoint) const;
  void CountAssignment(const HostState& host, Endpoint helper);

  const PeerContext& context_;
  HostStateMap& hosts_;
  const FlowController::MemberMap& members_;
  GroupState group_;
};

}  // namespace flockfork
