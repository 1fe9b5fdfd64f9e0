#pragma once

#include <cmath>
#include <compare>

#include "base/time.h"

namespace flockfork {

// A count of uses that halves every kHalfLife. All counts decay alike, so they compare without a
// clock.
class UseFrequency {
 public:
  static constexpr std::chrono::duration<double> kHalfLife = 10min;

  void AddUse(TimePoint now) {
    const double elapsed_half_lives = now.time_since_epoch() / kHalfLife;
    log_count_ = elapsed_half_lives + std::log2(1 + std::exp2(log_count_ - elapsed_half_lives));
  }

  std::partial_ordering operator<=>(const UseFrequency&) const = default;

 private:
  double log_count_ = -HUGE_VAL;  // The binary logarithm, extrapolated back to the clock's epoch.
};

}  // namespace flockfork
