#include "transport/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "transport/timing.h"

namespace flockfork {
namespace {

constexpr double kMinRate = 500e3;
constexpr double kMaxRate = 8e9;
constexpr double kReferenceRate = 125e6;

constexpr int kJitterRoundTripCount = 3;
constexpr Duration kMaxJitterAllowance = 8ms;
constexpr double kBackgroundTargetShare = 0.75;
// The start doubles the rate in two control intervals, and stays within a factor of what arrives.
constexpr int kDoublingIntervalCount = 2;
constexpr double kMaxStartLead = 2;
constexpr double kStartOvershoot = 1.4;
constexpr double kFullUplinkDecrease = 0.97;
constexpr double kMaxGrowth = 0.2;
// Queues in single relays do not show in the delay, so the rate stays close to what arrives.
constexpr double kMaxLead = 1.15;
constexpr double kProbeAcceleration = 0.003;
constexpr double kCapacityGain = 0.3;
constexpr double kFairnessGain = 0.08;
// Feedback lags by about one control interval, so an excess queue is drained over several.
constexpr double kCorrectionIntervalCount = 3;
constexpr uint32_t kDrainIntervalCount = 3;
constexpr double kMaxCorrection = 0.4;
constexpr double kCompetitorCountDecay = 0.98;

}  // namespace

void RateController::Update(const RateSample& sample) {
  sent_rate_ = sample.sent_rate;
  peak_received_rate_ = UpdatePeak(peak_received_rate_, sample.received_rate, sample.interval);
  if (sample.is_overflowing && sample.sent_rate > rate_ / 2) {
    // The recent peak, because nothing at all arrives while the fan-out changes.
    link_capacity_ = capacity_ = std::min(capacity_, peak_received_rate_);
    StartDrain();
  } else if (drain_interval_count_ == 0) {
    UpdateCapacity(sample);
  }
  capacity_ = std::clamp(capacity_, kMinRate, kMaxRate);
  link_capacity_ = std::max(capacity_, std::min(link_capacity_, GetCapacityLimit()));

  const auto competitor_count = static_cast<double>(sample.competition.stream_count);
  if (competitor_count > competitor_count_ + 0.5) StartDrain();
  competitor_count_ = std::max(competitor_count, competitor_count_ * kCompetitorCountDecay);

  const double correction = ToSeconds(GetDelayTarget() - sample.queue_delay) /
                            (kCorrectionIntervalCount * ToSeconds(sample.interval));
  rate_ = capacity_ * (1 + std::clamp(correction, -kMaxCorrection, is_starting_ ? 0 : kMaxGrowth));
  if (drain_interval_count_ > 0) {
    --drain_interval_count_;
    rate_ = capacity_ / 2;
  }
}

void RateController::HandleTransmission(size_t size_bytes, bool is_uplink_full,
                                        Duration control_interval) {
  if (is_uplink_full) {
    // The uplink has carried `sent_rate_`, so the rate need not fall below it.
    ScaleCapacity(std::clamp(sent_rate_ / rate_, kFullUplinkDecrease, 1.0));
    is_starting_ = false;
    probe_count_ = 0;
  } else if (is_starting_ && !had_queue_ &&
             capacity_ < kMaxStartLead * std::max(peak_received_rate_, kInitialRate)) {
    const Duration doubling_time = kDoublingIntervalCount * control_interval;
    ScaleCapacity(
        std::exp2(ToSeconds(GetTransmissionTime(size_bytes, rate_)) / ToSeconds(doubling_time)));
  }
}

void RateController::ScaleCapacity(double factor) {
  const double capacity = std::clamp(capacity_ * factor, kMinRate, kMaxRate);
  rate_ *= capacity / capacity_;
  capacity_ = capacity;
  link_capacity_ = factor < 1 ? capacity : std::max(link_capacity_, capacity);
}

double RateController::GetCapacityLimit() const {
  return std::max(kMaxLead * peak_received_rate_, kInitialRate);
}

// A stream that has only seen a standing queue takes it for path delay, until it has been empty
// once.
void RateController::StartDrain() {
  drain_interval_count_ = kDrainIntervalCount;
  probe_count_ = 0;
  is_starting_ = false;
}

void RateController::UpdateCapacity(const RateSample& sample) {
  const Duration target = GetDelayTarget();
  const bool has_queue = sample.queue_delay > target / 2;
  const bool had_queue = std::exchange(had_queue_, has_queue);
  const bool is_rate_limited = sample.sent_rate > 0.8 * rate_;
  const bool is_delivered =
      sample.received_rate == 0 || sample.received_rate > 0.5 * sample.sent_rate;
  if (has_queue) probe_count_ = 0;

  const bool is_queue_standing =
      has_queue && (had_queue || (is_starting_ && sample.queue_delay > 2 * target));
  // What arrives of a stream that has little to send says nothing about the capacity.
  if (is_queue_standing && sample.received_rate > 0 && sample.sent_rate > rate_ / 2) {
    // A receiver that is draining a backlog gets more than the sender could sustain.
    const double received_rate = std::clamp(sample.received_rate, capacity_ / 4, capacity_ * 1.2);
    capacity_ += (is_starting_ ? 1 : kCapacityGain) * (received_rate - capacity_);
    link_capacity_ = capacity_;
    is_starting_ = false;
  } else if (sample.is_window_limited && !is_rate_limited) {
    // Bursts whenever the window opens would only overload the relays.
    capacity_ += kCapacityGain *
                 (std::clamp(1.25 * sample.sent_rate, 0.7 * capacity_, capacity_) - capacity_);
    probe_count_ /= 2;
  } else if (!is_starting_ && !has_queue && is_rate_limited && is_delivered) {
    // An empty queue does not show how much capacity is free, so the probe accelerates.
    const double count = ++probe_count_;
    const bool is_far_below_link = capacity_ * (1 + kMaxGrowth) < link_capacity_;
    const double growth = is_far_below_link ? kMaxGrowth : kProbeAcceleration * count * count;
    capacity_ = std::max(
        capacity_, std::min(capacity_ * (1 + std::min(growth, kMaxGrowth)), GetCapacityLimit()));
  } else {
    probe_count_ /= 2;
  }
  // A stream with less than its share raises the queue, to which the others then yield.
  if (is_rate_limited && sample.competition.max_rate > capacity_ &&
      sample.queue_delay < 4 * target) {
    capacity_ *= 1 + kFairnessGain * (1 - capacity_ / sample.competition.max_rate);
  }
}

void RateController::AbortStart() {
  if (!is_starting_ || capacity_ <= kInitialRate) return;  // There is no step to undo.
  is_starting_ = false;
  capacity_ = std::clamp(peak_received_rate_, capacity_ / kStartOvershoot, capacity_ * 0.9);
  link_capacity_ = rate_ = capacity_;
}

void RateController::RaiseRate(double min_rate) {
  capacity_ = std::max(capacity_, min_rate);
  rate_ = std::max(rate_, min_rate);
}

Duration RateController::GetDelayTarget() const {
  const double scale = std::clamp(std::sqrt(kReferenceRate / rate_), 0.5, 6.0);
  // A long path has more jitter, which must not pass for a queue.
  const Duration allowance =
      std::min(kJitterRoundTripCount * GetRoundTripTime(), kMaxJitterAllowance);
  const double target = ToSeconds(delay_target_) * scale + ToSeconds(allowance);
  return FromSeconds(is_background_ ? kBackgroundTargetShare * target : target);
}

}  // namespace flockfork
