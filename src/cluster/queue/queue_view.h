// The evaluator's copy of the queue's entries and of the unfinished forks.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/queue/queue_policy.h"
#include "store/schema.h"

namespace flockfork {

// Turns etcd's events into the input of QueuePolicy. Does no I/O and reads no clock. Not
// thread-safe.
class QueueView {
 public:
  // An elastic fork that got fewer hosts than it asked for has this time to ask for the rest.
  static constexpr Duration kGrowthRequestTimeout = 600ms;

  struct Input {
    std::vector<WaitingRequest> requests;
    std::vector<const etcd::KeyValue*> stored_entries;  // One for each request.
    TimePoint expiry_time = TimePoint::max();           // The input then changes without an event.
  };

  // `entries` are all keys of the fork. Older events have no effect afterwards.
  void AddFork(const std::string& fork_id, const etcd::RangeResponse& entries);
  // Ignores keys that are neither a fork's nor an entry's.
  void ApplyPut(const etcd::KeyValue& entry, TimePoint now);
  void ApplyDelete(const etcd::KeyValue& entry, TimePoint now);

  bool HasEntries() const { return !entries_.empty(); }
  // The result and that of GetOccupancy are valid until the next change of the view.
  Input PrepareInput(TimePoint now);
  const PoolOccupancy& GetOccupancy() const { return occupancy_; }

 private:
  struct Fork {
    ForkDecoder decoder;
    int64_t read_revision = 0;
  };

  struct Entry {
    etcd::KeyValue stored;
    QueueRequest request;  // After a grant, what remains of it.
    bool is_for_restart = false;
    std::vector<std::string> granted_host_names;
    TimePoint retry_time = TimePoint::max();    // Until then, the refusing hosts are excluded.
    TimePoint removal_time = TimePoint::max();  // Set once the key is deleted.
  };

  Fork* FindForkOfEvent(const etcd::KeyValue& entry);
  absl::Status PutEntry(const etcd::KeyValue& stored, TimePoint now);
  void UpdateOccupancy();

  std::map<std::string, Fork> forks_;  // By fork ID.
  absl::flat_hash_set<std::string> changed_fork_ids_;
  PoolOccupancy occupancy_;
  std::map<std::string, Entry> entries_;  // By key.
};

}  // namespace flockfork
