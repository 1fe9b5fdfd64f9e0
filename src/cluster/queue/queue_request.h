#pragma once

#include <string>
#include <vector>

#include "cluster/placement/placement.h"
#include "proto/queue.pb.h"

namespace flockfork {

// The demand of a new fork, or that of a running fork for further clones.
struct QueueRequest {
  std::string fork_id;
  uint32_t owner_uid = 0;
  uint32_t min_clone_count = 1;
  // 0 asks for no grant. It makes new forks pass through the queue while a restart waits for room.
  uint32_t max_clone_count = 1;
  PlacementRequest placement;  // The hosts of the fork's running clones need no exclusion.

  // After a start on granted hosts has failed: CloneProvisioner::ListRefusingHosts, and the number
  // of such failures in a row. These hosts are avoided for a time that grows with that number.
  std::vector<std::string> refusing_hosts;
  uint32_t failed_start_count = 0;
  std::string refusal_summary;  // For display.

  // After a grant of fewer than max_clone_count hosts, a request for the rest is expected.
  bool is_elastic = true;
  bool is_nested = false;  // The parent is a clone.
};

proto::QueueEntry EncodeQueueRequest(const QueueRequest& request);
QueueRequest DecodeQueueRequest(const proto::QueueEntry& entry);

}  // namespace flockfork
