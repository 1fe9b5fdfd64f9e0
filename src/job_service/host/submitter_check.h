// A controller gets its submitter's IDs, groups, capabilities and no_new_privs. These functions
// refuse a submitter with any other restriction, which its controller would escape.
#pragma once

#include "base/peer_identity.h"
#include "proto/job_records.pb.h"

namespace flockfork {

// Returns the serialized Credentials of the peer of `connection_fd`, which is in no container.
absl::StatusOr<std::string> ReadSubmitterCredentials(int connection_fd, const PeerIdentity& peer);

// Refuses Landlock rules, which no interface shows. They forbid access to the descriptors of a
// process outside their domain, so the peer must read a link in /proc of one that has its
// credentials.
absl::Status CheckSubmitterDomain(int connection_fd, const std::string& guest_socket_path,
                                  const proto::JobRecord& record);

absl::Status MakeConfinementRefusal(const std::string& restriction);

}  // namespace flockfork
