#include "transport/congestion/cross_traffic.h"

#include <algorithm>
#include <utility>

#include "transport/timing.h"

namespace flockfork {
namespace {

constexpr Duration kMaxSampleInterval = 1s;
constexpr double kGain = 0.25;
// Packet headers, and datagrams that wait in a queue, also appear as traffic of other programs.
constexpr double kMinCrossTrafficShare = 0.25;
constexpr double kMinCrossTrafficRate = 1e6;

constexpr double kFloorGrowth = 1.1;
constexpr double kMaxFloorLead = 1.5;
constexpr double kMinDeliveredShare = 0.8;
constexpr double kMinExpectedShare = 0.4;
constexpr double kFloorDecrease = 0.6;
constexpr Duration kMaxHoldDuration = 8s;

}  // namespace

void CrossTrafficMeter::AddSample(const InterfaceCounters& counters, TimePoint now) {
  const Duration duration = now - std::exchange(sample_time_, now);
  const auto update_rate = [&](double& rate, uint64_t InterfaceCounters::*total) {
    const double size_bytes =
        std::max(0.0, static_cast<double>(counters.*total) - static_cast<double>(counters_.*total));
    rate = duration > kMaxSampleInterval ? 0
                                         : rate + kGain * (size_bytes / ToSeconds(duration) - rate);
  };
  update_rate(sent_rate_, &InterfaceCounters::sent_bytes);
  update_rate(protocol_sent_rate_, &InterfaceCounters::protocol_sent_bytes);
  update_rate(received_rate_, &InterfaceCounters::received_bytes);
  update_rate(protocol_received_rate_, &InterfaceCounters::protocol_received_bytes);
  counters_ = counters;
}

CrossTraffic CrossTrafficMeter::GetCrossTraffic() const {
  const double min_rate = kMinCrossTrafficRate + kMinCrossTrafficShare * protocol_sent_rate_;
  const double other_sent_rate = sent_rate_ - protocol_sent_rate_;
  if (other_sent_rate < min_rate) {
    return {.is_present = received_rate_ - protocol_received_rate_ >= min_rate};
  }
  return {.is_present = true, .fair_rate = std::min(sent_rate_ / 2, other_sent_rate)};
}

double RateFloor::UpdateFloor(double fair_rate, double sent_rate, double received_rate,
                              Duration interval) {
  if (received_rate > 0) {
    sent_rate_ += kGain * (sent_rate - sent_rate_);
    received_rate_ += kGain * (received_rate - received_rate_);
  }
  if (remaining_hold_duration_ > Duration{}) {
    remaining_hold_duration_ -= interval;
    // Losses that remain at the lower rate are not caused by this stream.
    expected_share_ =
        std::clamp(received_rate_ / std::max(sent_rate_, 1.0), kMinExpectedShare, 1.0);
  } else if (received_rate_ < kMinDeliveredShare * expected_share_ * std::min(sent_rate_, floor_)) {
    floor_ = std::min(kFloorDecrease * floor_, received_rate_ / kMinExpectedShare);
    remaining_hold_duration_ = next_hold_duration_;
    next_hold_duration_ = std::min(2 * next_hold_duration_, kMaxHoldDuration);
  } else {
    floor_ = std::max(
        {floor_, received_rate_, std::min(kFloorGrowth * floor_, kMaxFloorLead * sent_rate_)});
  }
  floor_ = std::min(floor_, fair_rate);
  return floor_;
}

}  // namespace flockfork
