#include "storage/http/rate_estimate.h"

#include <algorithm>
#include <cmath>

namespace flockfork {
namespace {

constexpr double kSlowRateFraction = 1.0 / 8;
// Above it, the rate says more about the load of this host than about a connection.
constexpr double kMaxRate = 64e6;
constexpr double kBudgetFraction = 0.03;
constexpr double kMaxBudgetBytes = 256e6;
// The cost of a new connection.
constexpr double kConnectionBytes = 1e6;
constexpr double kConnectionSeconds = 0.5;
// The latency dominates a transfer that is below both.
constexpr double kMinSampleBytes = 1e6;
constexpr Duration kMinSampleDuration = 1s;

}  // namespace

bool RateEstimate::IsSlow(double rate) const { return rate < kSlowRateFraction * rate_; }

bool RateEstimate::DecideReplacement(double rate, uint64_t remaining_bytes,
                                     uint64_t repeated_bytes) {
  const double new_seconds =
      kConnectionSeconds + static_cast<double>(remaining_bytes + repeated_bytes) / rate_;
  const bool halves_remaining_time = static_cast<double>(remaining_bytes) > 2 * new_seconds * rate;
  if (!IsSlow(rate) || !halves_remaining_time || budget_bytes_ <= 0) return false;
  budget_bytes_ -= kConnectionBytes + static_cast<double>(repeated_bytes);
  rate_ /= 2;
  return true;
}

bool RateEstimate::RecordTransfer(uint64_t size_bytes, Duration duration) {
  const auto size = static_cast<double>(size_bytes);
  budget_bytes_ = std::min(budget_bytes_ + kBudgetFraction * size, kMaxBudgetBytes);
  if (size_bytes == 0 || (size < kMinSampleBytes && duration < kMinSampleDuration)) return false;
  const double rate = std::min(size / ToSeconds(duration), kMaxRate);
  const bool is_slow = IsSlow(rate);
  // One slow connection must not hide the next one.
  rate_ = std::max(std::sqrt(rate_ * rate), rate_ / 2);
  return is_slow;
}

}  // namespace flockfork
