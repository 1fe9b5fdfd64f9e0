#pragma once

#include <functional>

#include "base/time.h"

namespace flockfork {

inline constexpr Duration kMinSampleInterval = 200ms;
inline constexpr Duration kMaxSampleInterval = 2s;

// Calls `measure` after each interval, until `wait_for_exit` returns true. Between the two bounds,
// the interval lets `measure` take 1% of a core.
void SampleUntilExit(const std::function<bool(Duration interval)>& wait_for_exit,
                     const std::function<void()>& measure);

}  // namespace flockfork
