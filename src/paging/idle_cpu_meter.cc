#include "paging/idle_cpu_meter.h"

#include <unistd.h>

#include <fstream>
#include <string>
#include <utility>

namespace flockfork {
namespace {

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

double IdleCpuMeter::MeasureIdleCores() {
  const TimePoint earlier_time = std::exchange(sample_time_, Clock::now());
  const uint64_t earlier_ticks = std::exchange(idle_ticks_, ReadIdleTicks());
  if (earlier_ticks == 0 || idle_ticks_ < earlier_ticks) return 0;
  return static_cast<double>(idle_ticks_ - earlier_ticks) /
         static_cast<double>(sysconf(_SC_CLK_TCK)) /
         std::chrono::duration<double>(sample_time_ - earlier_time).count();
}

}  // namespace flockfork
