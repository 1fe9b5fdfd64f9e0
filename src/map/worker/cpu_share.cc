#include "map/worker/cpu_share.h"

#include <algorithm>
#include <utility>

#include "base/cgroup_delegation.h"

namespace flockfork {

CpuShare::CpuShare(const std::vector<Cgroup>& cgroups) {
  for (size_t index = 2; index < cgroups.size(); ++index) {
    if (cgroups[index - 2].GetPath().filename() != kClonesCgroupName) continue;
    clone_cgroup_ = cgroups[index];
    cpu_seconds_ = ReadCpuSeconds();
  }
}

double CpuShare::MeasureUnusedCoreCount(uint32_t host_core_count, double interval_seconds) {
  if (!clone_cgroup_.has_value()) return 0;
  const double earlier_seconds = std::exchange(cpu_seconds_, ReadCpuSeconds());
  const double used_core_count = (cpu_seconds_ - earlier_seconds) / interval_seconds;
  const double fraction = ReadFraction();
  return fraction < 1 ? std::max(fraction * host_core_count - used_core_count, 0.0) : 0;
}

double CpuShare::ReadCpuSeconds() const {
  return static_cast<double>(clone_cgroup_->ReadCounters("cpu.stat", {"usage_usec"})) / 1e6;
}

double CpuShare::ReadFraction() const {
  double fraction = 1;
  for (const Cgroup& cgroup : {*clone_cgroup_, clone_cgroup_->GetParent()}) {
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
