#pragma once

#include <cstdint>

namespace flockfork {

inline constexpr int kSignalCount = 64;
inline constexpr int kIntervalTimerCount = 3;

// The argument of rt_sigaction(2), which differs from the C library's struct sigaction.
struct KernelSignalAction {
  uint64_t handler = 0;
  uint64_t flags = 0;
  uint64_t restorer = 0;
  uint64_t mask = 0;
};

}  // namespace flockfork
