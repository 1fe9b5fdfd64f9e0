#pragma once

#include <absl/synchronization/mutex.h>

#include <cstdint>
#include <map>
#include <vector>

#include "base/page.h"
#include "base/time.h"
#include "paging/counters.h"

namespace flockfork {

// The faults of one address space that wait for a page. Does no I/O. Thread-safe.
//
// The kernel does not report that a fault was interrupted or that its thread has exited. A fault is
// therefore woken periodically, and stays pending only if it is raised again.
class PendingFaults {
 public:
  struct Retry {
    std::vector<uint64_t> addresses;  // The caller wakes these.
    Duration longest_wait{};
    uint64_t longest_waiting_address = 0;
  };

  explicit PendingFaults(PagingCounters& counters) : counters_(counters) {}

  void Add(uint64_t address, TimePoint now);
  void Complete(AddressRange range, TimePoint now);
  bool Contains(uint64_t address) const;
  bool IsEmpty() const;

  // Returns the faults older than `min_age`, and drops those that an earlier call returned and that
  // were not added again in time. Each call adds at most a second to a fault's waiting time, so
  // that a pause of this host does not count as the loss of the page source.
  Retry PrepareRetry(TimePoint now, Duration min_age);

  uint64_t GetFaultCount() const;

  // Returns the total time during which any fault was pending.
  Duration GetStallTime(TimePoint now) const;

 private:
  struct Fault {
    TimePoint start_time;
    TimePoint retry_time;
    Duration waiting_time{};
    bool is_raised = true;
  };
  using FaultMap = std::map<uint64_t, Fault>;

  FaultMap::iterator Erase(FaultMap::iterator entry, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  PagingCounters& counters_;
  mutable absl::Mutex mutex_;
  FaultMap faults_ ABSL_GUARDED_BY(mutex_);
  uint64_t fault_count_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint stall_start_time_ ABSL_GUARDED_BY(mutex_);
  Duration stall_time_ ABSL_GUARDED_BY(mutex_){};
};

}  // namespace flockfork
