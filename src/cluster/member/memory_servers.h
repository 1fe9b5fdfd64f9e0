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

// A coordinator unlists the parent's host when its lease expires, although it may return. After the
// snapshot's exit, that host stays listed for the served files, and counts as complete only until a
// standby is.
inline bool IsParentListingOutdated(const proto::ForkRecord& record, bool has_snapshot) {
  if (record.phase() != proto::ForkRecord::COMMITTED || record.is_killed()) return false;
  if (!IsListedServer(record, record.parent_host())) return true;
  return !has_snapshot && HasCompleteCopy(record, record.parent_host()) &&
         record.complete_server_names_size() > 1;
}

// Returns whether `record` has changed.
inline bool UpdateParentListing(proto::ForkRecord& record, bool has_snapshot) {
  if (!IsParentListingOutdated(record, has_snapshot)) return false;
  const proto::ForkRecord previous = record;
  record.clear_memory_servers();
  record.clear_complete_server_names();
  // First, because it alone has all served files.
  *record.add_memory_servers() = record.parent_host();
  if (has_snapshot) record.add_complete_server_names(record.parent_host().name());
  for (const proto::HostReference& server : previous.memory_servers()) {
    if (IsSameHost(server, record.parent_host())) continue;
    *record.add_memory_servers() = server;
    if (HasCompleteCopy(previous, server)) record.add_complete_server_names(server.name());
  }
  return true;
}

// True if the fork is preemptible, although no host could restore a suspended clone.
inline bool MustEndPreemption(const proto::ForkRecord& record, bool has_snapshot) {
  const auto is_parent_host = [&](const auto& name) { return name == record.parent_host().name(); };
  return record.is_preemptible() && !has_snapshot &&
         record.phase() == proto::ForkRecord::COMMITTED && !record.is_killed() &&
         std::ranges::all_of(record.complete_server_names(), is_parent_host);
}

}  // namespace flockfork
