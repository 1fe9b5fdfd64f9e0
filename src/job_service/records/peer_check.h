#pragma once

#include "maintenance/host_context.h"

namespace flockfork {

// Returns an error unless the daemon of `host` answers within 2 s.
absl::Status PingHost(const HostContext& context, const proto::HostReference& host);

// Returns an error if this host has a lease, but none of several others with one answers. A single
// other host proves nothing, since either can be cut off.
absl::Status CheckPeers(const HostContext& context);

}  // namespace flockfork
