#pragma once

#include "transport/congestion/flow_controller.h"
#include "transport/sender/host_state.h"

namespace flockfork {

// Compares the path of each of `hosts` with the median, and sets MemberProgress::is_degraded for at
// most half of the members of `flow_controller`. See journal/page-liveness.md.
void SelectDegradedMembers(HostStateMap& hosts, FlowController& flow_controller, bool is_multicast,
                           TimePoint now);

}  // namespace flockfork
