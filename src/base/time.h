#pragma once

#include <chrono>
#include <cstdint>

namespace flockfork {

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline int64_t ToMicroseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

inline int64_t GetUnixMicroseconds() {
  return ToMicroseconds(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace flockfork
