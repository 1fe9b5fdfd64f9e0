#include "results/disk_monitor.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/sleep.h"

namespace flockfork {
namespace {

constexpr Duration kCheckInterval = 2s;
constexpr int kProbesPerTimeout = 6;

}  // namespace

void MonitorDisk(const std::stop_token& stop_token, DataDirectory& directory,
                 Duration stall_timeout) {
  TimePoint next_probe_time;
  bool was_replaced = false;
  absl::Status previous_status;
  while (SleepUnlessStopped(kCheckInterval, stop_token)) {
    // Two checks in a row leave time for a deletion or a change of mounts to finish.
    const bool is_replaced = directory.IsReplaced(stall_timeout);
    if (std::exchange(was_replaced, is_replaced) && is_replaced) {
      const absl::Status status = directory.InitializeDirectory();
      if (status.ok() || status != previous_status) {
        spdlog::warn("data_directory has been replaced; initializing it: {}", status.ToString());
      }
      previous_status = status;
      // Any report starts an audit, which restores all missing replicas.
      if (status.ok()) directory.ReportDamage({});
    }
    if (Clock::now() >= next_probe_time) {
      directory.ProbeDisk(stall_timeout);
      next_probe_time = Clock::now() + stall_timeout / kProbesPerTimeout;
    }
  }
}

}  // namespace flockfork
