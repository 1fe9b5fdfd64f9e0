#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"
#include "transport/timing.h"

namespace flockfork {

// Spaces the turns of the I/O thread during a transfer, as a network card moderates interrupts. In
// a virtual machine a wake-up costs as much as decrypting a frame, and without moderation each
// frame causes four. See journal/page-cpu-cost.md.
class WakeupModerator {
 public:
  // Counts bytes that were sent or received.
  void RecordBytes(size_t size_bytes) { period_bytes_ += size_bytes; }

  // Counts a request of another host.
  void RecordFaultRequest() { ++period_request_count_; }

  // Ends a turn, and returns the earliest start of the next.
  TimePoint EndTurn(TimePoint start_time) {
    if (const Duration duration = start_time - period_start_time_; duration >= kPeriod) {
      const double rate =
          static_cast<double>(std::exchange(period_bytes_, 0)) / ToSeconds(duration);
      // Two periods in succession exclude the burst of startup pages, for which ff_fork waits.
      const bool is_transferring = std::min(rate, std::exchange(previous_rate_, rate)) >= kMinRate;
      const size_t request_count = std::exchange(period_request_count_, 0);
      const bool are_requests_sparse = request_count > 0 && request_count <= kMaxSparseRequestCount;
      interval_ = is_transferring && !are_requests_sparse
                      ? std::min(kMaxInterval, GetTransmissionTime(kMaxTurnBytes, rate))
                      : Duration{};
      period_start_time_ = start_time;
    }
    return start_time + interval_;
  }

 private:
  static constexpr Duration kPeriod = 25ms;
  static constexpr double kMinRate = 30e6;
  // Clones that fault this rarely in a period gain from each reply. In a dense scan they only wait
  // for the next page instead.
  static constexpr size_t kMaxSparseRequestCount = 12;
  // What a fault can lose at each hop.
  static constexpr Duration kMaxInterval = 1ms;
  // Bounds a sender's bursts on a fast link.
  static constexpr size_t kMaxTurnBytes = 512 << 10;

  TimePoint period_start_time_;
  size_t period_bytes_ = 0;
  size_t period_request_count_ = 0;
  double previous_rate_ = 0;
  Duration interval_{};
};

}  // namespace flockfork
