#include "system/cpu_share.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "system/cgroup_delegation.h"

namespace flockfork {

std::optional<CpuShare> CpuShare::FindOwnShare() {
  for (const Cgroup& cgroup : ListProcessCgroups(getpid())) {
    if (cgroup.GetParent().GetParent().GetPath().filename() == kClonesCgroupName)
      return CpuShare(cgroup);
  }
  return std::nullopt;
}

std::optional<double> CpuShare::MeasureUnusedCoreCount(uint32_t host_core_count,
                                                       double interval_seconds) {
  const uint64_t earlier_us =
      std::exchange(cpu_us_, clone_cgroup_.ReadCounters("cpu.stat", {"usage_usec"}));
  used_core_count_ = static_cast<double>(cpu_us_ - earlier_us) / 1e6 / interval_seconds;
  const double fraction = ReadFraction();
  if (fraction >= 1) return std::nullopt;
  return std::max(fraction * host_core_count - used_core_count_, 0.0);
}

double CpuShare::ReadFraction() const {
  double fraction = 1;
  for (const Cgroup& cgroup : {clone_cgroup_, clone_cgroup_.GetParent()}) {
    const uint64_t weight = cgroup.ReadNumber("cpu.weight").value_or(1);
    uint64_t total_weight = 0;
    for (const Cgroup& sibling : cgroup.GetParent().ListChildren()) {
      total_weight += sibling.ReadNumber("cpu.weight").value_or(0);
    }
    fraction *= static_cast<double>(weight) / static_cast<double>(std::max(total_weight, weight));
  }
  return fraction;
}

}  // namespace flockfork
