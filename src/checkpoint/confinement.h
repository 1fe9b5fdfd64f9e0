// Credentials, and the checks that keep a fork from giving a guest more than it has.
#pragma once

#include "base/peer_identity.h"
#include "base/status.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Parses the text of /proc/PID/status, which has everything but the securebits.
proto::Credentials ParseCredentials(absl::string_view status_text);

// Fails unless `peer` may control the thread with `status_text`, which has that identity only.
absl::Status CheckOwnership(const PeerIdentity& peer, absl::string_view status_text);

// Refuses a thread that is restricted in a way that its clone would not be.
absl::Status CheckThreadConfinement(pid_t tid, absl::string_view status_text);
absl::Status CheckProcessConfinement(pid_t pid);

}  // namespace flockfork
