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
  absl::Status CheckRoomForFork(TimePoint deadline) { return CheckRoom(kForkLimit, deadline); }
  // The same for a new detached job, whose lower limit leaves room for the forks of accepted ones.
  absl::Status CheckRoomForJob(TimePoint deadline) { return CheckRoom(kJobLimit, deadline); }

  // Clears the alarm, if it is set, which can outlast `deadline`. Returns ResourceExhausted if keys
  // must be deleted first.
  absl::Status ReclaimSpace(TimePoint deadline);

 private:
  struct Limit {
    int64_t eighth_count;
    const char* name;
  };
  static constexpr Limit kForkLimit = {4, "half"};
  static constexpr Limit kJobLimit = {3, "three eighths"};

  static absl::Status MakeQuotaError(const etcd::StatusResponse& status, int64_t quota_bytes,
                                     const Limit& limit);
  absl::Status CheckRoom(const Limit& limit, TimePoint deadline);
  absl::StatusOr<etcd::StatusResponse> ReadStatus(TimePoint deadline);
  absl::Status DiscardHistory(TimePoint deadline);
  absl::Status DefragmentMember(size_t member_index, int64_t quota_bytes);
  absl::Status ClearAlarms(TimePoint deadline);

  EtcdClient& client_;
};

}  // namespace flockfork
