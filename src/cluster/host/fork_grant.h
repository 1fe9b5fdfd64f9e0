#pragma once

#include <absl/strings/str_format.h>

#include "cluster/member/messenger.h"
#include "config/daemon_config.h"
#include "protocol/guest_protocol.h"

namespace flockfork {

// The last reply of guest_protocol::Operation::kFork, as it is sent.
struct ForkGrantReply {
  guest_protocol::Reply reply{.payload_bytes = sizeof(guest_protocol::ForkGrant)};
  guest_protocol::ForkGrant grant;
};
static_assert(sizeof(ForkGrantReply) ==
              sizeof(guest_protocol::Reply) + sizeof(guest_protocol::ForkGrant));

inline ForkGrantReply MakeForkGrantReply(const MemberIdentity& identity,
                                         const DaemonConfig& config) {
  ForkGrantReply message;
  guest_protocol::ForkGrant& grant = message.grant;
  absl::SNPrintF(grant.fork_id, sizeof grant.fork_id, "%s", identity.fork_id);
  grant.member_id = identity.member_id;
  grant.clone_count = identity.clone_count;
  grant.is_elastic = identity.is_elastic ? 1 : 0;
  grant.attempt = identity.attempt;
  absl::SNPrintF(grant.socket_path, sizeof grant.socket_path, "%s",
                 config.GetGuestSocketPath().string());
  return message;
}

}  // namespace flockfork
