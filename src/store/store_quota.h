#pragma once

#include "store/etcd/etcd_client.h"

namespace flockfork {

// etcd refuses every write and lease once its database file has reached a quota, until the file has
// been defragmented and an alarm cleared. Thread-safe.
class StoreQuota {
 public:
  explicit StoreQuota(EtcdClient& client) : client_(client) {}

  // Returns ResourceExhausted if the keys take more than half of the quota. The other half is for
  // the running forks, removals and etcd's history.
  absl::Status CheckRoomForFork(TimePoint deadline);

  // Clears the alarm, if it is set, which can outlast `deadline`. Returns ResourceExhausted if keys
  // must be deleted first.
  absl::Status ReclaimSpace(TimePoint deadline);

 private:
  absl::StatusOr<etcd::StatusResponse> ReadStatus(TimePoint deadline);
  absl::Status DiscardHistory(TimePoint deadline);
  absl::Status DefragmentMember(size_t member_index, int64_t quota_bytes);
  absl::Status ClearAlarms(TimePoint deadline);

  EtcdClient& client_;
};

}  // namespace flockfork
