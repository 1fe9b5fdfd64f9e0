#pragma once

#include <chrono>
#include <ctime>

namespace flockfork {

// Returns the user and system time of the calling thread.
inline std::chrono::nanoseconds GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace flockfork
