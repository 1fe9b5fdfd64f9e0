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
constexpr double kFairnessGain = 0.15;
constexpr double kStartGrowth = 1.4;
constexpr double kMaxChange = 0.25;

}  // namespace

void RateController::Update(const RateSample& sample) {
  const Duration target = GetDelayTarget();
  const bool is_rate_limited = sample.sent_rate > 0.7 * rate_;
  // A rate that is not being reached has no effect on the queue until it has been lowered to that.
  if (sample.queue_delay > target && !is_rate_limited)
    rate_ = std::max(sample.sent_rate * 1.4, rate_ / 2);

  const bool is_overloaded =
      sample.is_overflowing || (sample.queue_delay > (is_starting_ ? target / 2 : 3 * target) &&
                                sample.queue_delay > previous_delay_);
  if (!is_starting_) {
    rate_ *= 1 + ComputeRateChange(sample, is_rate_limited);
  } else if (is_rate_limited && !is_overloaded) {
    rate_ *= kStartGrowth;
  }
  if (is_overloaded) {
    // The received rate is then the link's capacity.
    if (sample.received_rate > 0) rate_ = std::clamp(sample.received_rate, rate_ / 2, rate_);
    is_starting_ = false;
    uncongested_interval_count_ = 0;
  }
  rate_ = std::clamp(rate_, kMinRate, kMaxRate);
  previous_delay_ = sample.queue_delay;
}

double RateController::ComputeRateChange(const RateSample& sample, bool is_rate_limited) {
  const Duration target = GetDelayTarget();
  double change = (kErrorGain * ToSeconds(target - sample.queue_delay) -
                   kGradientGain * ToSeconds(sample.queue_delay - previous_delay_)) /
                  ToSeconds(sample.interval);
  if (sample.queue_delay < target / 2 && is_rate_limited) {
    // An empty queue does not show how much capacity is free, so the probe accelerates.
    const double count = ++uncongested_interval_count_;
    change += 0.004 * count * count;
  } else {
    uncongested_interval_count_ = 0;
  }
  // A stream with less than its share raises the queue, to which the others then yield.
  if (sample.competing_rate > rate_ && sample.queue_delay < 3 * target)
    change += kFairnessGain * (1 - rate_ / sample.competing_rate);
  return std::clamp(change, -kMaxChange, is_rate_limited ? kMaxChange : 0.0);
}

void RateController::RaiseRate(double min_rate) { rate_ = std::max(rate_, min_rate); }

Duration RateController::GetDelayTarget() const {
  const double scale = std::clamp(std::sqrt(kReferenceRate / rate_), 0.5, 6.0);
  return FromSeconds(ToSeconds(delay_target_) * scale * (is_background_ ? 0.4 : 1.0));
}

}  // namespace flockfork
