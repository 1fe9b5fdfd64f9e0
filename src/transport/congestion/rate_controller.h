#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "transport/congestion/jitter_estimator.h"
#include "transport/congestion/link_usage.h"

namespace flockfork {

// What a stream observed in one control interval. Rates are in bytes per second.
struct RateSample {
  Duration interval{};
  Duration queue_delay{};
  // Whether a queue that is too short to show in the delay is dropping much of the stream.
  bool is_overflowing = false;
  double sent_rate = 0;
  double received_rate = 0;  // 0 if unknown.
  bool is_window_limited = false;
  // On the sender's or the receiver's link, whichever has more.
  Competition competition;
};

// Congestion control by queueing delay. Random loss therefore costs no throughput, and the queue
// that a fault reply meets stays short. The rate is an estimate of the capacity, corrected by the
// distance from the delay target. The estimate falls only to what arrives behind a standing queue,
// so a stalled sender or a passing delay does not lower it. See journal/page-flow-control.md.
class RateController {
 public:
  // `delay_target` applies at 1 Gbit/s.
  explicit RateController(Duration delay_target) : delay_target_(delay_target) {}

  // Together they end a control interval. `majority` is of the median member, and `sample` of the
  // one that the rate is to follow.
  void UpdateJitter(const RateSample& majority);
  void UpdateRate(RateSample sample);
  // Accounts for a paced transmission.
  void HandleTransmission(size_t size_bytes, bool is_uplink_full, Duration control_interval);

  void AddRoundTripTime(Duration time) {
    round_trip_time_ = std::min(round_trip_time_.value_or(time), time);
  }
  Duration GetRoundTripTime() const { return round_trip_time_.value_or(Duration{}); }

  // A background stream has a lower delay target and no jitter allowance, so it yields most of a
  // shared link.
  void SetBackground(bool is_background) { is_background_ = is_background; }
  void RaiseRate(double min_rate);
  // Sets the capacity to what an overloaded link has delivered, if that is lower.
  void LimitCapacity(double delivered_rate);
  // The start raises the rate exponentially until a queue appears. Aborting it undoes the growth
  // since then.
  void RepeatStart() { is_starting_ = true; }
  void AbortStart();

  double GetRate() const { return rate_; }
  // What the links carry. It exceeds the rate while the receivers' window limits the stream.
  double GetLinkRate() const { return std::max(link_capacity_, rate_); }
  // The most that the links have carried of all streams together.
  double GetSharedLinkRate() const { return std::max(peak_shared_rate_, GetLinkRate()); }
  double GetPeakReceivedRate() const { return peak_received_rate_; }
  bool IsStarting() const { return is_starting_; }
  Duration GetDelayTarget() const;
  // The part of a measured delay that does not count as a queue.
  Duration GetJitterAllowance() const;

 private:
  static constexpr double kInitialRate = 25e6;
  void UpdateCapacity(const RateSample& sample);
  void ProbeCapacity();
  void StartDrain(const RateSample& sample);
  // What the links are taken to carry without a measurement.
  double GetAssumedRate() const;
  double GetCapacityLimit() const;
  bool IsStalled() const { return stall_count_ > 0; }
  void RecordRates(const RateSample& sample);

  Duration delay_target_;
  std::optional<Duration> round_trip_time_;  // The lowest.
  bool is_background_ = false;
  // The estimate of the stream's share of the bottleneck.
  double capacity_ = kInitialRate;
  // The same without the reductions for a closed window.
  double link_capacity_ = capacity_;
  double rate_ = capacity_;
  double peak_received_rate_ = 0;  // Decays.
  double peak_shared_rate_ = 0;
  std::array<double, 3> received_rates_{};  // The newest first.
  JitterEstimator jitter_estimator_;
  bool is_starting_ = true;
  Duration full_uplink_time_{};  // During the start.
  bool had_queue_ = false;
  bool has_found_limit_ = false;  // A standing queue, or other streams.
  uint32_t probe_count_ = 0;
  int stall_count_ = 0;          // The intervals that the last stall still affects.
  double competitor_count_ = 0;  // The recent maximum.
  Duration drain_time_{};        // For how long the stream has yet to leave the link idle.
};

}  // namespace flockfork
