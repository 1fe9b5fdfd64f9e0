#pragma once

#include <absl/synchronization/mutex.h>

#include "base/time.h"
#include "system/cpu_share.h"

namespace flockfork {

// Limits the work that the daemon's threads do for one clone to the part of its CPU share that the
// clone itself leaves unused. The kernel cannot, since those threads are in the daemon's cgroup.
// See journal/clone-cgroups.md. Thread-safe.
class DaemonCpuAccount {
 public:
  DaemonCpuAccount(Cgroup clone_cgroup, uint32_t host_core_count, TimePoint now)
      : host_core_count_(host_core_count),
        share_(std::move(clone_cgroup)),
        rate_time_(now),
        charge_time_(now) {}

  // Returns the time for which the calling thread must wait, at the present rate.
  Duration ChargeCpuTime(Duration cpu_time, TimePoint now);

 private:
  const uint32_t host_core_count_;
  absl::Mutex mutex_;
  CpuShare share_ ABSL_GUARDED_BY(mutex_);
  std::optional<double> unused_core_count_
      ABSL_GUARDED_BY(mutex_);  // Not set if there is no limit.
  TimePoint rate_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint charge_time_ ABSL_GUARDED_BY(mutex_);
  double debt_seconds_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace flockfork
