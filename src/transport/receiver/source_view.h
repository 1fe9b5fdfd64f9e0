#pragma once

#include <optional>
#include <span>

#include "transport/peer_group.h"
#include "transport/receiver/stream_receiver.h"

namespace flockfork {

// The hosts from which a receiver can get pages at this moment.
struct SourceView {
  // Absent before the first announcement, after a server has gone silent, and on a standby that
  // has taken over.
  std::optional<Endpoint> server;
  // Set if there is no server, and none is to be expected soon.
  bool is_server_lost = false;
  // The group stream. Null unless this host is a member.
  const StreamReceiver* stream = nullptr;
  std::span<const Endpoint> helpers;
  // Whether most members, among them the helpers, have had the same pages without a transfer.
  bool is_group_warm = false;
  // Whether this host lacks many of those pages, and is to copy them from its helpers.
  bool awaits_warm_copy = false;
  bool is_catching_up = false;
  // All other hosts of the group.
  std::span<const Endpoint> siblings;
  bool is_catch_up_paused = false;
  bool is_standby = false;
};

}  // namespace flockfork
