// The part of a host's CPU time that its cgroup weights give to this clone. See docs/resources.md.
#pragma once

#include <optional>

#include "base/cgroup.h"

namespace flockfork {

class CpuShare {
 public:
  // `cgroups` is the result of ListProcessCgroups for a process of the clone.
  explicit CpuShare(const std::vector<Cgroup>& cgroups);

  // Returns the mean number of cores that the clone could have taken from other clones since the
  // previous call, `interval_seconds` ago. Returns 0 if it has no cgroup, or is alone on its host.
  double MeasureUnusedCoreCount(uint32_t host_core_count, double interval_seconds);

 private:
  double ReadCpuSeconds() const;
  double ReadFraction() const;

  std::optional<Cgroup> clone_cgroup_;
  double cpu_seconds_ = 0;
};

}  // namespace flockfork
