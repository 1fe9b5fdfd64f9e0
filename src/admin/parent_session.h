#pragma once

#include "base/peer_identity.h"
#include "maintenance/host_context.h"
#include "proto/jobs.pb.h"

namespace flockfork {

// Serves the admin operation SERVE_PARENT: keeps `parent` listed under its name until its
// connection closes. Returns AlreadyExists if another parent has the name, or takes it while this
// host is unreachable.
absl::Status RunParentSession(const HostContext& context, int connection_fd,
                              const PeerIdentity& peer, proto::ParentStatus parent);

}  // namespace flockfork
