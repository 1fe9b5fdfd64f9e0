#include "cluster/resources/daemon_cpu_account.h"

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kRateInterval = 100ms;
constexpr double kMinCoreCount = 0.03;  // For a clone whose own threads use its whole share.
// A clone that runs on idle cores beyond its share needs work of the daemon in proportion.
constexpr double kMinFractionOfUsedCores = 1.0 / 16;
constexpr double kBurstSeconds = 0.05;

}  // namespace

Duration DaemonCpuAccount::ChargeCpuTime(Duration cpu_time, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  if (now >= rate_time_ + kRateInterval) {
    const Seconds interval = now - std::exchange(rate_time_, now);
    unused_core_count_ = share_.MeasureUnusedCoreCount(host_core_count_, interval.count());
  }
  const Seconds elapsed = now - std::exchange(charge_time_, now);
  if (!unused_core_count_.has_value()) {
    debt_seconds_ = 0;
    return 0s;
  }
  const double rate = std::max(
      {*unused_core_count_, kMinCoreCount, kMinFractionOfUsedCores * share_.GetUsedCoreCount()});
  debt_seconds_ = std::max(debt_seconds_ + Seconds(cpu_time).count() - rate * elapsed.count(), 0.0);
  return std::chrono::round<Duration>(Seconds(std::max(debt_seconds_ - kBurstSeconds, 0.0) / rate));
}

}  // namespace flockfork
