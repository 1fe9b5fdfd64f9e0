#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>

#include <map>
#include <string>
#include <vector>

#include "proto/index.pb.h"
#include "store/etcd/etcd_client.h"
#include "store/fork_state.h"

namespace flockfork {

// Describes the results that `state` accounts for.
proto::ForkTombstone MakeTombstone(const ForkState& state);

// A hint that a host holds a replica. The member record is authoritative: every replica that it
// lists has an entry, but an entry can outlive its replica.
struct ReplicaEntry {
  std::string fork_id;
  uint32_t clone_id = 0;
  std::string digest;
  int64_t revision = 0;
};

// Listings over all forks, and their removal. Thread-safe.
class ForkCatalog {
 public:
  explicit ForkCatalog(EtcdClient& etcd) : etcd_(etcd) {}

  // Oldest first.
  absl::StatusOr<std::vector<proto::ForkSummary>> ListSummaries(TimePoint deadline);
  // The forks that have not ended.
  absl::StatusOr<std::vector<ForkState>> ReadActiveForks(TimePoint deadline);
  // Their keys, by fork ID.
  absl::StatusOr<std::map<std::string, etcd::RangeResponse>> ReadActiveForkKeys(TimePoint deadline);
  // Returns those of `fork_ids` that have a record.
  absl::StatusOr<absl::flat_hash_set<std::string>> FindExistingForks(
      const std::vector<std::string>& fork_ids, TimePoint deadline);

  // Replaces every key of the fork by a tombstone, and returns that.
  absl::StatusOr<proto::ForkTombstone> DeleteFork(const ForkState& state, TimePoint deadline);
  // Returns NotFound if the fork has no tombstone.
  absl::StatusOr<proto::ForkTombstone> ReadTombstone(const std::string& fork_id,
                                                     TimePoint deadline);
  // If there are more than `max_count` tombstones, deletes all but the newest 90% of `max_count`.
  absl::Status TrimTombstones(size_t max_count, TimePoint deadline);

  absl::StatusOr<std::vector<ReplicaEntry>> ListReplicas(const std::string& host_name,
                                                         TimePoint deadline);
  // Returns the hosts that have entries and are not among `host_names`.
  absl::StatusOr<std::vector<std::string>> ListOtherReplicaHosts(
      const std::vector<std::string>& host_names, TimePoint deadline);
  // Deletes the entries of every replica that `state` lists.
  absl::Status DeleteReplicaEntries(const ForkState& state, TimePoint deadline);
  // Has no effect if the entry has been written again since it was listed.
  absl::Status DeleteReplicaEntry(const std::string& host_name, const ReplicaEntry& entry,
                                  TimePoint deadline);

 private:
  EtcdClient& etcd_;
};

}  // namespace flockfork
