#include "transport/rate_controller.h"

#include <algorithm>
#include <cmath>

#include "transport/timing.h"

namespace flockfork {
namespace {

constexpr double kMinRate = 500e3;
constexpr double kMaxRate = 8e9;
constexpr double kReferenceRate = 125e6;

// The gains of a proportional-derivative controller whose feedback lags by about one interval.
constexpr double kGradientGain = 0.45;
constexpr double kErrorGain = 0.15;
constexpr double kMaxChange = 0.25;

}  // namespace

void RateController::Update(const RateSample& sample) {
  const bool is_rate_limited = sample.sent_rate > 0.7 * rate_;
  const bool is_congested =
      sample.queue_delay > GetDelayTarget() || sample.loss_fraction > kCongestionLossFraction;
  // A rate that is not being reached has no effect on the queue until it has been lowered to that.
  if (is_congested && !is_rate_limited) rate_ = std::max(sample.sent_rate * 1.4, rate_ / 2);

  if (is_starting_ && is_congested) {
    // A queue that grows by g seconds per second is drained at 1 / (1 + g) of its arrival rate.
    const double gradient =
        ToSeconds(sample.queue_delay - previous_delay_) / ToSeconds(sample.interval);
    rate_ /= 1 + std::clamp(gradient, 0.1, 1.0);
    is_starting_ = false;
  } else if (is_starting_) {
    if (is_rate_limited) rate_ *= 1.6;
  } else {
    rate_ *= 1 + ComputeRateChange(sample, is_rate_limited);
  }
  rate_ = std::clamp(rate_, kMinRate, kMaxRate);
  previous_delay_ = sample.queue_delay;
}

double RateController::ComputeRateChange(const RateSample& sample, bool is_rate_limited) {
  const Duration target = GetDelayTarget();
  double change = (kErrorGain * ToSeconds(target - sample.queue_delay) -
                   kGradientGain * ToSeconds(sample.queue_delay - previous_delay_)) /
                  ToSeconds(sample.interval);
  if (sample.loss_fraction > kCongestionLossFraction) {
    uncongested_interval_count_ = 0;
    change = std::min(change, -sample.loss_fraction / 4);
  } else if (sample.queue_delay < target / 2 && is_rate_limited) {
    // An empty queue does not show how much capacity is free, so the probe accelerates.
    const double count = ++uncongested_interval_count_;
    change += 0.004 * count * count;
  } else {
    uncongested_interval_count_ = 0;
  }
  return std::clamp(change, -kMaxChange, is_rate_limited ? kMaxChange : 0.0);
}

void RateController::RaiseRate(double min_rate) { rate_ = std::max(rate_, min_rate); }

Duration RateController::GetDelayTarget() const {
  const double scale = std::clamp(std::sqrt(kReferenceRate / rate_), 0.5, 6.0);
  return FromSeconds(ToSeconds(delay_target_) * scale * (is_background_ ? 0.4 : 1.0));
}

}  // namespace flockfork
