// Conversions between the kernel's time structures and the descriptor's nanoseconds.
#pragma once

#include <sys/time.h>

#include <cstdint>
#include <ctime>

#include "proto/descriptor.pb.h"

namespace flockfork {

inline constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// A guest can report any value, so the arithmetic wraps around instead of overflowing.
inline int64_t ToNanoseconds(const timespec& time) {
  return static_cast<int64_t>(static_cast<uint64_t>(time.tv_sec) * kNanosecondsPerSecond +
                              time.tv_nsec);
}
inline int64_t ToNanoseconds(const timeval& time) {
  return ToNanoseconds(timespec{time.tv_sec, time.tv_usec % 1'000'000 * 1000});
}

inline timespec ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time;
}

inline timespec ToTimespec(uint64_t nanoseconds) {
  return {static_cast<time_t>(nanoseconds / kNanosecondsPerSecond),
          static_cast<int64_t>(nanoseconds % kNanosecondsPerSecond)};
}

// `Setting` is itimerspec or itimerval.
template <typename Setting>
proto::TimerSetting DescribeTimerSetting(const Setting& setting) {
  proto::TimerSetting description;
  description.set_remaining_ns(ToNanoseconds(setting.it_value));
  description.set_interval_ns(ToNanoseconds(setting.it_interval));
  return description;
}

inline itimerspec ToItimerspec(const proto::TimerSetting& setting) {
  return {ToTimespec(setting.interval_ns()), ToTimespec(setting.remaining_ns())};
}

}  // namespace flockfork
