// Estimates the offset between a clone's CLOCK_REALTIME and the parent's from message round trips.
#pragma once

#include <algorithm>
#include <cerrno>
#include <limits>
#include <thread>

#include "guest_support.h"

namespace flockfork::bench {

struct ClockOffset {
  double offset_seconds = 0;  // Add it to the clone's time to get the parent's.
  double uncertainty_seconds = 0;
};

// Clone. Each round trip bounds the offset from both sides. Hosts that share a clock get exactly 0.
inline ClockOffset MeasureClockOffset(ff_cluster* cluster) {
  constexpr int kRoundTripCount = 3;
  // The clones take turns: 64 at once would each queue for 270 ms at the parent.
  constexpr std::chrono::milliseconds kTurnDuration(20);
  std::this_thread::sleep_for(kTurnDuration * (ff_get_member_id(cluster) - 1));
  double lower_bound = -std::numeric_limits<double>::infinity();
  double upper_bound = std::numeric_limits<double>::infinity();
  for (int round_trip = 0; round_trip < kRoundTripCount; ++round_trip) {
    const double send_time = GetUnixSeconds();
    double parent_time = 0;
    CheckCall(ff_send_message(cluster, /*destination_id=*/0, nullptr, 0));
    CheckCall(ff_receive_message(cluster, nullptr, &parent_time, sizeof parent_time, -1));
    lower_bound = std::max(lower_bound, parent_time - GetUnixSeconds());
    upper_bound = std::min(upper_bound, parent_time - send_time);
  }
  const double offset = lower_bound <= 0 && 0 <= upper_bound ? 0 : (lower_bound + upper_bound) / 2;
  return {offset, std::max(upper_bound - offset, offset - lower_bound)};
}

// Parent. Answers MeasureClockOffset until every clone is final.
inline void ServeClock(ff_cluster* cluster) {
  constexpr int kPollIntervalMs = 200;
  do {
    uint32_t clone_id = 0;
    while (ff_receive_message(cluster, &clone_id, nullptr, 0, kPollIntervalMs) == 0) {
      const double now = GetUnixSeconds();
      ff_send_message(cluster, clone_id, &now, sizeof now);
    }
  } while (ff_join_clones(cluster, /*timeout_ms=*/0) == -ETIMEDOUT);
}

}  // namespace flockfork::bench
