#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "transport/timing.h"

namespace flockfork {

// Estimates how far a path's delay varies for other causes than the stream's queue, such as a host
// that waits for a core. No lower rate would remove that delay. A queue shrinks only by as much as
// the stream leaves of the capacity, so a delay that falls faster is jitter.
class JitterEstimator {
 public:
  // `idle_share` is the part of the capacity that the stream has not used in `interval`.
  void AddSample(Duration delay, double idle_share, Duration interval) {
    constexpr double kGain = 0.5;
    // The delay lags the rate by up to one interval.
    const double max_idle_share =
        std::max({0.0, idle_share, std::exchange(idle_share_, idle_share)});
    const double drop = ToSeconds(std::exchange(delay_, delay) - delay);
    seconds_ = UpdatePeak(seconds_, 0, interval);
    // The few delays of a stream that has stopped are those of stragglers.
    if (max_idle_share > 0.5) return;
    seconds_ += kGain * std::max(0.0, drop - max_idle_share * ToSeconds(interval) - seconds_);
  }

  // Follows the recent peaks.
  Duration GetJitter() const { return FromSeconds(seconds_); }

 private:
  // Of the previous sample.
  Duration delay_{};
  double idle_share_ = 0;
  double seconds_ = 0;
};

}  // namespace flockfork
