#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <utility>

#include "base/time.h"
#include "transport/timing.h"

namespace flockfork {

// Measures queueing delay as the one-way delay minus its recent minimum, which cancels the offset
// between the two clocks.
class QueueDelayMeter {
 public:
  void AddSample(uint32_t send_time_us, TimePoint arrival_time) {
    const uint32_t offset_us = ToWireTime(arrival_time) - send_time_us;
    last_offset_us_ = offset_us;
    if (!first_offset_us_) first_offset_us_ = offset_us;
    const auto delay_us = static_cast<int32_t>(offset_us - *first_offset_us_);
    if (arrival_time - period_start_time_ > kBasePeriod) {
      previous_base_us_ = std::exchange(base_us_, kUnknown);
      period_start_time_ = arrival_time;
    }
    base_us_ = std::min(base_us_, delay_us);
    min_delay_us_ = std::min(min_delay_us_, delay_us);
  }

  // Returns the lowest queueing delay since the previous call. The minimum shows a standing queue
  // and ignores bursts.
  std::optional<uint32_t> TakeMinDelayUs() {
    if (min_delay_us_ == kUnknown) return std::nullopt;
    const int64_t delay_us = std::exchange(min_delay_us_, kUnknown);
    return std::max<int64_t>(0, delay_us - std::min(base_us_, previous_base_us_));
  }

  // The send time of the last sample, advanced by the time since its arrival.
  uint32_t GetEchoTimeUs(TimePoint now) const { return ToWireTime(now) - last_offset_us_; }

 private:
  static constexpr int32_t kUnknown = std::numeric_limits<int32_t>::max();
  // The base expires after one to two periods, which bounds the error from clock drift.
  static constexpr Duration kBasePeriod = 3s;

  std::optional<uint32_t> first_offset_us_;
  uint32_t last_offset_us_ = 0;
  TimePoint period_start_time_;
  int32_t base_us_ = kUnknown;
  int32_t previous_base_us_ = kUnknown;
  int32_t min_delay_us_ = kUnknown;
};

}  // namespace flockfork
