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

// Fails unless process `pid`, which `guest` presents as its snapshot, has the owner and the program
// of `descriptor`, and no more capabilities than its calling thread. The process could have
// executed a privileged program.
absl::Status CheckSnapshotIdentity(const PeerIdentity& guest, const proto::Descriptor& descriptor,
                                   pid_t pid);

// Whether `label`, the text of /proc/PID/attr/current, imposes no restriction.
bool IsUnconfinedLabel(absl::string_view label);

// Refuses a thread with a restriction that a clone cannot get.
absl::Status CheckThreadConfinement(pid_t tid, absl::string_view status_text);

}  // namespace flockfork
