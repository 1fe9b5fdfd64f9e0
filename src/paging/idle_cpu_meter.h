#pragma once

#include <cstdint>

#include "base/time.h"

namespace flockfork {

// Measures how many of the machine's cores are idle. Not thread-safe.
class IdleCpuMeter {
 public:
  // Returns the average since the previous call, or 0 at the first. The kernel counts in ticks of
  // 10 ms.
  double MeasureIdleCores();

 private:
  TimePoint sample_time_;
  uint64_t idle_ticks_ = 0;
};

}  // namespace flockfork
