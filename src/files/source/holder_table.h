#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "proto/records.pb.h"

namespace flockfork {

// Decides from which host a requester gets a block. The requesters of each block form a binary tree
// in the order of their requests, so the parent's host sends it once, and any other host at most
// twice. Does no I/O. Not thread-safe.
class HolderTable {
 public:
  static constexpr Duration kExclusionDuration = 10s;

  // Returns std::nullopt if the parent's host has to send the block.
  std::optional<proto::HostReference> AssignHolder(const std::string& digest,
                                                   const proto::HostReference& requester,
                                                   TimePoint now);
  // The host gets no requester for kExclusionDuration, and then only once it has asked again.
  void ExcludeHost(const std::string& name, TimePoint now);

 private:
  struct Host {
    proto::HostReference reference;
    std::optional<TimePoint> exclusion_time;
  };

  std::vector<Host> hosts_;
  absl::flat_hash_map<uint64_t, uint32_t> host_indexes_by_incarnation_;
  absl::flat_hash_map<std::string, std::vector<uint32_t>> host_indexes_by_digest_;
  size_t assignment_count_ = 0;
};

}  // namespace flockfork
