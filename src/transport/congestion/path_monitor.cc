#include "transport/congestion/path_monitor.h"

#include <algorithm>
#include <cmath>

#include "transport/timing.h"

namespace flockfork {
namespace {

constexpr double kLossDecay = 0.97;  // For each status message.
// A status number further back shows that the host has started to count again.
constexpr uint32_t kMaxReorderingCount = 64;
constexpr double kLossTolerance = 0.1;
// Relayed datagrams are often lost a whole frame at a time.
constexpr double kRelayLossTolerance = 0.2;
constexpr double kMinRelayedCount = 32;

constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 30s;
constexpr int kBackoffFactor = 4;
constexpr int kBackoffPerSeverity = 100;
// After a trial of this length, the backoff starts again from its minimum.
constexpr Duration kTrialDuration = 700ms;

}  // namespace

void PathMonitor::HandleStatus(const proto::ReceiverStatus& status, TimePoint now) {
  if (status.number() == 0) return;
  CountLostStatuses(status.number());
  quality_.relay_loss_fraction = relay_repair_count_ / std::max(relayed_count_, kMinRelayedCount);
  relayed_count_ *= kLossDecay;
  relay_repair_count_ *= kLossDecay;
  const Duration time = std::chrono::microseconds(
      std::max(0, static_cast<int32_t>(ToWireTime(now) - status.echo_time_us())));
  std::shift_right(round_trip_times_.begin(), round_trip_times_.end(), 1);
  round_trip_times_[0] = time;
  // A passing queue is no symptom.
  quality_.round_trip_time = std::ranges::min(round_trip_times_);
}

void PathMonitor::RecordRelayedDatagrams(size_t datagram_count, bool is_repair) {
  relayed_count_ += static_cast<double>(datagram_count);
  if (is_repair) relay_repair_count_ += static_cast<double>(datagram_count);
}

void PathMonitor::CountLostStatuses(uint32_t status_number) {
  if (status_number > status_number_) {
    const uint32_t lost_count = status_number - status_number_ - 1;
    double& fraction = quality_.status_loss_fraction;
    fraction = kLossDecay * (1 - (1 - fraction) * std::pow(kLossDecay, lost_count));
  } else if (status_number_ - status_number <= kMaxReorderingCount) {
    return;
  }
  status_number_ = status_number;
}

void PathMonitor::CompareWithMedian(const PathQuality& median, Duration round_trip_tolerance,
                                    TimePoint now) {
  if (quality_.round_trip_time > 2 * median.round_trip_time + round_trip_tolerance ||
      quality_.status_loss_fraction > 2 * median.status_loss_fraction + kLossTolerance ||
      quality_.relay_loss_fraction > 2 * median.relay_loss_fraction + kRelayLossTolerance) {
    MarkDegraded(now);
  }
}

double PathMonitor::GetSeverity() const {
  return ToSeconds(quality_.round_trip_time + backoff_ / kBackoffPerSeverity) +
         quality_.status_loss_fraction + quality_.relay_loss_fraction;
}

void PathMonitor::MarkDegraded(TimePoint now, Duration min_duration) {
  if (!IsInBackoff(now - kTrialDuration)) {
    backoff_ = kMinBackoff;
  } else if (!IsInBackoff(now)) {
    backoff_ *= kBackoffFactor;
  } else {
    backoff_ += now - symptom_time_;
  }
  backoff_ = std::clamp(backoff_, min_duration, kMaxBackoff);
  symptom_time_ = now;
}

}  // namespace flockfork
