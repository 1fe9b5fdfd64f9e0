#pragma once

#include <absl/synchronization/mutex.h>

#include <thread>
#include <vector>

#include "base/unique_fd.h"
#include "checkpoint/snapshot.h"

namespace flockfork {

// Serves one clone's faults straight from a snapshot, a page at a time, and records them. It
// ignores changes of the address space, so it suits only the first moments of a clone.
class DirectPager {
 public:
  DirectPager(UniqueFd userfaultfd, Snapshot& snapshot);

  // The faults so far on pages that are neither zero nor in the startup runs. On a real pool, each
  // would cost a round trip.
  std::vector<uint64_t> GetMissedAddresses() const;

 private:
  void ServeFaults(const std::stop_token& stop_token);
  void ServeFault(uint64_t address);

  UniqueFd userfaultfd_;
  Snapshot& snapshot_;
  mutable absl::Mutex mutex_;
  std::vector<uint64_t> missed_addresses_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace flockfork
