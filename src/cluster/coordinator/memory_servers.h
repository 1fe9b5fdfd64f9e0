// The list of memory servers in a fork record.
#pragma once

#include <algorithm>

#include "cluster/member/member_rules.h"

namespace flockfork {

inline bool IsListedServer(const proto::ForkRecord& record, const proto::HostReference& host) {
  return std::ranges::any_of(record.memory_servers(),
                             [&](const auto& server) { return IsSameHost(server, host); });
}

inline bool HasCompleteCopy(const proto::ForkRecord& record, const proto::HostReference& server) {
  return std::ranges::count(record.complete_server_names(), server.name()) > 0;
}

}  // namespace flockfork
