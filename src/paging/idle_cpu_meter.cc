#include "paging/idle_cpu_meter.h"

#include <unistd.h>

#include <fstream>
#include <string>

namespace flockfork {
namespace {

// /proc/stat counts in ticks of 10 ms.
constexpr Duration kMinSampleInterval = 100ms;

uint64_t ReadIdleTicks() {
  std::ifstream stream("/proc/stat");
  std::string label;
  uint64_t busy_ticks = 0;
  uint64_t idle_ticks = 0;
  uint64_t io_wait_ticks = 0;
  stream >> label >> busy_ticks >> busy_ticks >> busy_ticks >> idle_ticks >> io_wait_ticks;
  return idle_ticks + io_wait_ticks;
}

}  // namespace

double IdleCpuMeter::GetIdleCoreCount() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = Clock::now();
  if (now - sample_time_ < kMinSampleInterval) return idle_core_count_;
  const uint64_t idle_ticks = ReadIdleTicks();
  if (idle_ticks_ != 0 && idle_ticks >= idle_ticks_) {
    idle_core_count_ = static_cast<double>(idle_ticks - idle_ticks_) /
                       static_cast<double>(sysconf(_SC_CLK_TCK)) /
                       std::chrono::duration<double>(now - sample_time_).count();
  }
  sample_time_ = now;
  idle_ticks_ = idle_ticks;
  return idle_core_count_;
}

}  // namespace flockfork
