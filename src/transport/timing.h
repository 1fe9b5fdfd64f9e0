// Timers and estimators that the protocol's state machines share.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace flockfork {

inline constexpr TimePoint kNever = TimePoint::max();

inline Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

inline Duration GetTransmissionTime(size_t size_bytes, double bytes_per_second) {
  return FromSeconds(static_cast<double>(size_bytes) / bytes_per_second);
}

// The value of HopHeader::send_time_us for `time`.
inline uint32_t ToWireTime(TimePoint time) {
  return static_cast<uint32_t>(ToMicroseconds(time.time_since_epoch()));
}

// Collects the earliest time at which a state machine must be polled again.
class Wakeup {
 public:
  explicit Wakeup(TimePoint now) : now_(now) {}

  // Returns true if `deadline` has passed, and otherwise requests a wake-up at it.
  bool IsDue(TimePoint deadline) {
    if (deadline <= now_) return true;
    RequestWakeup(deadline);
    return false;
  }

  // Returns true, and advances `deadline`, once in each `interval`.
  bool IsPeriodDue(TimePoint& deadline, Duration interval) {
    if (!IsDue(deadline)) return false;
    deadline = now_ + interval;
    RequestWakeup(deadline);
    return true;
  }

  void RequestWakeup(TimePoint time) { time_ = std::min(time_, time); }
  TimePoint GetTime() const { return time_; }

 private:
  TimePoint now_;
  TimePoint time_ = kNever;
};

// Derives a retry timeout from response times, in the manner of RFC 6298.
class TimeoutEstimator {
 public:
  TimeoutEstimator(Duration initial_mean, Duration min_timeout)
      : mean_(initial_mean), deviation_(initial_mean / 2), min_timeout_(min_timeout) {}

  void AddSample(Duration response_time) {
    deviation_ += (std::chrono::abs(response_time - mean_) - deviation_) / 4;
    mean_ += (response_time - mean_) / 8;
  }

  // Doubles with each retry, up to 200 ms.
  Duration GetTimeout(uint32_t retry_count) const {
    const Duration timeout = std::max(min_timeout_, mean_ + 4 * deviation_);
    return std::min<Duration>(timeout * (1 << std::min(retry_count, 8U)), 200ms);
  }

 private:
  Duration mean_;
  Duration deviation_;
  Duration min_timeout_;
};

// Returns `peak` after it has decayed for `duration`, or `value` if that is higher.
inline double UpdatePeak(double peak, double value, Duration duration) {
  constexpr Duration kHalfLife = 1s;
  return std::max(value, peak * std::exp2(-ToSeconds(duration) / ToSeconds(kHalfLife)));
}

// The highest recent rate, in bytes per second.
class PeakRateMeter {
 public:
  void RecordBytes(size_t size_bytes, TimePoint now) {
    period_bytes_ += size_bytes;
    const Duration duration = now - period_start_time_;
    if (duration < kPeriod) return;
    rate_ = UpdatePeak(rate_, static_cast<double>(period_bytes_) / ToSeconds(duration), duration);
    period_bytes_ = 0;
    period_start_time_ = now;
  }

  double GetRate() const { return rate_; }

 private:
  static constexpr Duration kPeriod = 100ms;

  double rate_ = 0;
  size_t period_bytes_ = 0;
  TimePoint period_start_time_;
};

// Spaces transmissions at a rate.
class Pacer {
 public:
  TimePoint GetSendTime() const { return send_time_; }

  // Discards the credit for time in which there was nothing to send.
  void ResumeAfterIdle(TimePoint now) { send_time_ = std::max(send_time_, now); }

  // Accounts for a transmission, which may be early if it is urgent.
  void ChargeBytes(size_t size_bytes, double bytes_per_second, TimePoint now) {
    // The credit lets a thread that was woken late keep the average rate.
    constexpr size_t kBurstBytes = 512 << 10;
    constexpr Duration kMaxDebt = 5ms;
    const Duration max_credit =
        std::clamp<Duration>(GetTransmissionTime(kBurstBytes, bytes_per_second), 3ms, 12ms);
    send_time_ = std::clamp(send_time_, now - max_credit, now + kMaxDebt) +
                 GetTransmissionTime(size_bytes, bytes_per_second);
  }

 private:
  TimePoint send_time_;
};

}  // namespace flockfork
