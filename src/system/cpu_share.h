// The part of a host's CPU time that cgroup weights give to a clone. See docs/resources.md.
#pragma once

#include <optional>

#include "system/cgroup.h"

namespace flockfork {

class CpuShare {
 public:
  explicit CpuShare(Cgroup clone_cgroup) : clone_cgroup_(std::move(clone_cgroup)) {}
  // Returns nothing unless this process runs in the cgroup of a clone.
  static std::optional<CpuShare> FindOwnShare();

  // Returns the mean number of cores that the clone could have taken from other clones since the
  // previous call, `interval_seconds` ago. Returns nothing if it is alone on its host.
  std::optional<double> MeasureUnusedCoreCount(uint32_t host_core_count, double interval_seconds);
  // Returns the mean number of cores that the clone used in that interval.
  double GetUsedCoreCount() const { return used_core_count_; }

 private:
  double ReadFraction() const;

  Cgroup clone_cgroup_;
  uint64_t cpu_us_ = 0;
  double used_core_count_ = 0;
};

}  // namespace flockfork
