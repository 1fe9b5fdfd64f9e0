#include "transport/congestion/rate_controller.h"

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
constexpr Duration kMaxRoundTripAllowance = 8ms;
constexpr Duration kMaxJitterAllowance = 50ms;
constexpr double kBackgroundTargetShare = 0.75;
// The start doubles the rate in two control intervals, and stays within a factor of what arrives.
constexpr int kDoublingIntervalCount = 2;
constexpr double kMaxStartLead = 2;
constexpr double kStartOvershoot = 1.4;
constexpr double kMaxGrowth = 0.2;
// Queues in single relays do not show in the delay, so the rate stays close to what arrives.
constexpr double kMaxLead = 1.15;
constexpr double kProbeAcceleration = 0.003;
constexpr double kCapacityGain = 0.5;
constexpr double kClosedWindowGain = 0.3;
// Below what a sender with a full uplink reaches.
constexpr double kRateLimitedShare = 0.55;
// Feedback shows a stall for one interval after its end.
constexpr int kStallIntervalCount = 2;
constexpr double kFairnessGain = 0.08;
// Feedback lags by about one control interval, so an excess queue is drained over several.
constexpr double kCorrectionIntervalCount = 3;
constexpr Duration kMaxDrainTime = 30ms;
constexpr double kMaxCorrection = 0.4;
constexpr double kCompetitorCountDecay = 0.98;

}  // namespace

void RateController::UpdateRate(RateSample sample) {
  RecordRates(sample);
  sample.queue_delay -= std::min(sample.queue_delay, GetJitterAllowance());
  UpdateCapacity(sample);
  capacity_ = std::clamp(capacity_, kMinRate, kMaxRate);
  link_capacity_ = std::max(capacity_, std::min(link_capacity_, GetCapacityLimit()));

  const auto competitor_count = static_cast<double>(sample.competition.stream_count);
  if (competitor_count > competitor_count_ + 0.5 || sample.is_overflowing) StartDrain(sample);
  competitor_count_ = std::max(competitor_count, competitor_count_ * kCompetitorCountDecay);

  const double interval = ToSeconds(sample.interval);
  double correction = std::clamp(
      ToSeconds(GetDelayTarget() - sample.queue_delay) / (kCorrectionIntervalCount * interval),
      -kMaxCorrection, is_starting_ ? 0 : kMaxGrowth);
  if (const Duration idle_time = std::min(drain_time_, sample.interval / 2); idle_time > 0ms) {
    drain_time_ -= idle_time;
    correction = std::min(correction, -ToSeconds(idle_time) / interval);
  }
  rate_ = capacity_ * (1 + correction);
}

// A stream that has only seen a standing queue takes it for path delay, until it has been empty
// once. So all streams on a link drain it when one joins.
void RateController::StartDrain(const RateSample& sample) {
  drain_time_ = std::min(3 * sample.interval / 2, kMaxDrainTime);
  // A start that has met other streams is ahead of what any of them gets.
  const double share = std::max(std::ranges::max(received_rates_), sample.competition.max_rate);
  if (std::exchange(is_starting_, false) && share > 0) {
    // An overflow alone may have been measured behind one slow relay.
    const double min_capacity = sample.competition.stream_count == 0 ? capacity_ / 4 : 0;
    link_capacity_ = capacity_ = std::clamp(kStartOvershoot * share, min_capacity, capacity_);
  }
}

void RateController::RecordRates(const RateSample& sample) {
  peak_received_rate_ = UpdatePeak(peak_received_rate_, sample.received_rate, sample.interval);
  const double competing_rate =
      static_cast<double>(sample.competition.stream_count) * sample.competition.max_rate;
  const double shared_rate = std::min(sample.sent_rate, sample.received_rate) + competing_rate;
  peak_shared_rate_ = std::max(peak_shared_rate_, std::min(shared_rate, kMaxRate));
  stall_count_ = sample.sent_rate < rate_ / 4 ? kStallIntervalCount : std::max(0, stall_count_ - 1);
  // What arrives of a stream that has had little to send says nothing about the capacity.
  if (sample.received_rate == 0 || IsStalled()) return;
  std::shift_right(received_rates_.begin(), received_rates_.end(), 1);
  received_rates_[0] = sample.received_rate;
}

void RateController::HandleTransmission(size_t size_bytes, bool is_uplink_full,
                                        Duration control_interval) {
  const double max_capacity = kMaxStartLead * std::max(peak_received_rate_, GetAssumedRate());
  if (!is_starting_ || had_queue_ || capacity_ >= std::min(max_capacity, kMaxRate)) return;
  const Duration time = GetTransmissionTime(size_bytes, rate_);
  const Duration doubling_time = kDoublingIntervalCount * control_interval;
  // The wait gives the members time to report the uplink's queue, if it is on the path.
  if (is_uplink_full && (full_uplink_time_ += time) < doubling_time) return;
  const double factor = std::exp2(ToSeconds(time) / ToSeconds(doubling_time));
  rate_ *= factor;
  capacity_ *= factor;
  link_capacity_ = std::max(link_capacity_, capacity_);
}

void RateController::UpdateJitter(const RateSample& majority) {
  jitter_estimator_.AddSample(majority.queue_delay, 1 - majority.sent_rate / capacity_,
                              majority.interval);
}

Duration RateController::GetJitterAllowance() const {
  if (is_background_) return {};
  return std::clamp<Duration>(2 * jitter_estimator_.GetJitter() - GetDelayTarget() / 2, {},
                              kMaxJitterAllowance);
}

double RateController::GetAssumedRate() const { return has_found_limit_ ? kMinRate : kInitialRate; }

double RateController::GetCapacityLimit() const {
  return std::max(kMaxLead * peak_received_rate_, GetAssumedRate());
}

void RateController::UpdateCapacity(const RateSample& sample) {
  const Duration target = GetDelayTarget();
  const bool has_queue = sample.queue_delay > target / 2 || sample.is_overflowing;
  const bool had_queue = std::exchange(had_queue_, has_queue);
  const bool is_rate_limited = sample.sent_rate > kRateLimitedShare * rate_;
  const bool is_delivered =
      sample.received_rate == 0 || sample.received_rate > 0.5 * sample.sent_rate;
  if (has_queue) probe_count_ = 0;
  has_found_limit_ |= (has_queue && had_queue) || sample.competition.stream_count > 0;

  const bool is_queue_standing = has_queue && (had_queue || sample.is_overflowing ||
                                               (is_starting_ && sample.queue_delay > 2 * target));
  if (is_queue_standing && received_rates_[0] > 0 && !IsStalled() && sample.sent_rate > rate_ / 2) {
    // Behind a real queue, the stream arrives at the capacity in every interval. Behind a delay
    // that comes and goes, it arrives faster than it was sent whenever the delay falls.
    const double received_rate =
        std::clamp(std::ranges::max(received_rates_), capacity_ / 4, capacity_ * 1.2);
    capacity_ +=
        (is_starting_ || sample.is_overflowing ? 1 : kCapacityGain) * (received_rate - capacity_);
    link_capacity_ = capacity_;
    is_starting_ = false;
  } else if (sample.is_window_limited && sample.sent_rate < 0.8 * rate_) {
    // Bursts whenever the window opens would only overload the relays.
    capacity_ += kClosedWindowGain *
                 (std::clamp(1.25 * sample.sent_rate, 0.7 * capacity_, capacity_) - capacity_);
    probe_count_ /= 2;
  } else if (!is_starting_ && !has_queue && is_rate_limited && is_delivered) {
    ProbeCapacity();
  } else {
    probe_count_ /= 2;
  }
  // A stream with less than its share raises the queue, to which the others then yield.
  if (is_rate_limited && sample.competition.max_rate > capacity_ &&
      sample.queue_delay < 4 * target) {
    capacity_ *= 1 + kFairnessGain * (1 - capacity_ / sample.competition.max_rate);
  }
}

// An empty queue does not show how much capacity is free, so the probe accelerates.
void RateController::ProbeCapacity() {
  const double count = ++probe_count_;
  // A passing delay, as when all clones start at once, may have ended the start early.
  is_starting_ = !has_found_limit_ && probe_count_ > 1;
  const bool is_far_below_link = capacity_ * (1 + kMaxGrowth) < link_capacity_;
  const double growth = is_far_below_link ? kMaxGrowth : kProbeAcceleration * count * count;
  capacity_ = std::max(
      capacity_, std::min(capacity_ * (1 + std::min(growth, kMaxGrowth)), GetCapacityLimit()));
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

void RateController::LimitCapacity(double delivered_rate) {
  link_capacity_ = capacity_ = std::max(kMinRate, std::min(capacity_, delivered_rate));
  rate_ = std::min(rate_, capacity_);
  is_starting_ = false;
  has_found_limit_ = true;
}

Duration RateController::GetDelayTarget() const {
  const double scale = std::clamp(std::sqrt(kReferenceRate / rate_), 0.5, 6.0);
  // A long path has more jitter, which must not pass for a queue.
  const Duration allowance =
      std::min(kJitterRoundTripCount * GetRoundTripTime(), kMaxRoundTripAllowance);
  const double target = ToSeconds(delay_target_) * scale + ToSeconds(allowance);
  return FromSeconds(is_background_ ? kBackgroundTargetShare * target : target);
}

}  // namespace flockfork
