#pragma once

#include <cstdint>
#include <mutex>

#include "base/time.h"

namespace flockfork {

// Measures how many of the machine's cores were idle recently. Has no thread. Thread-safe.
class IdleCpuMeter {
 public:
  // Returns the average over the last sample interval, which ends at a call and lasts at least
  // 100 ms. Before the first one has ended, the result is 0.
  double GetIdleCoreCount();

 private:
  std::mutex mutex_;
  TimePoint sample_time_;
  uint64_t idle_ticks_ = 0;
  double idle_core_count_ = 0;
};

}  // namespace flockfork
