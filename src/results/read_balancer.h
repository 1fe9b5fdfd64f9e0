#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/synchronization/mutex.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

namespace flockfork {

// Spreads concurrent reads over the hosts of a result's replicas. The paths to two hosts can differ
// tenfold in speed, and reads accumulate on the slower one. Thread-safe.
class ReadBalancer {
 public:
  // Sorts `host_names`, which must not be empty, by their numbers of reads in progress. Counts one
  // more for the first until the result is destroyed.
  auto StartRead(std::vector<std::string>& host_names) {
    const absl::MutexLock lock(&mutex_);
    std::ranges::stable_sort(host_names, {},
                             [this](const std::string& name) ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
                               return active_hosts_.count(name);
                             });
    return absl::MakeCleanup([this, entry = active_hosts_.insert(host_names.front())] {
      const absl::MutexLock cleanup_lock(&mutex_);
      active_hosts_.erase(entry);
    });
  }

 private:
  absl::Mutex mutex_;
  std::multiset<std::string> active_hosts_ ABSL_GUARDED_BY(mutex_);  // One entry for each read.
};

}  // namespace flockfork
