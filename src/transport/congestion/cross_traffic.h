#pragma once

#include <cstdint>

#include "base/time.h"

namespace flockfork {

// Byte totals of a host's network interface, and the page protocol's part of them.
struct InterfaceCounters {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t protocol_sent_bytes = 0;
  uint64_t protocol_received_bytes = 0;
};

// What the traffic of other programs on the sender's interface means for a stream.
struct CrossTraffic {
  // Whether there is enough of it, in either direction, to keep a queue full.
  bool is_present = false;
  // Half of what the interface sends, and at most what the other programs send. In bytes per
  // second.
  double fair_rate = 0;
};

// Derives CrossTraffic from successive InterfaceCounters.
class CrossTrafficMeter {
 public:
  bool IsSampleDue(TimePoint now) const { return now - sample_time_ >= kSampleInterval; }
  void AddSample(const InterfaceCounters& counters, TimePoint now);
  CrossTraffic GetCrossTraffic() const;

 private:
  static constexpr Duration kSampleInterval = 50ms;

  TimePoint sample_time_;
  InterfaceCounters counters_;
  // Smoothed, in bytes per second.
  double sent_rate_ = 0;
  double protocol_sent_rate_ = 0;
  double received_rate_ = 0;
  double protocol_received_rate_ = 0;
};

// Loss-based senders such as TCP keep a queue full however far a delay-based stream backs off. The
// floor is the rate that the stream keeps whatever the delay. It rises to the fair rate only while
// the stream arrives, because the members' links may be slower than the sender's interface. See
// journal/page-cross-traffic.md.
class RateFloor {
 public:
  // Ends a control interval, and returns the floor. `received_rate` is the median member's, or 0 if
  // it is unknown.
  double UpdateFloor(double fair_rate, double sent_rate, double received_rate, Duration interval);

 private:
  static constexpr Duration kMinHoldDuration = 250ms;

  double floor_ = 0;
  // Smoothed over several intervals.
  double sent_rate_ = 0;
  double received_rate_ = 0;
  double expected_share_ = 1;           // Of the stream that arrives despite the cross traffic.
  Duration remaining_hold_duration_{};  // Until the floor may rise again.
  Duration next_hold_duration_ = kMinHoldDuration;
};

}  // namespace flockfork
