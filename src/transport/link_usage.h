#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>

#include "base/time.h"
#include "transport/datagram.h"
#include "transport/timing.h"

namespace flockfork {

// The rates of the group streams that share one direction of a host's link. Delay alone divides a
// link unevenly, because a stream that starts later mistakes the standing queue for path delay.
class LinkUsage {
 public:
  void RecordBytes(const SenderId& stream_id, size_t size_bytes, TimePoint now) {
    Stream& stream = streams_[stream_id];
    stream.period_bytes += size_bytes;
    const Duration duration = now - stream.period_start_time;
    if (duration < kPeriod) return;
    stream = {.rate = static_cast<double>(stream.period_bytes) / ToSeconds(duration),
              .period_start_time = now};
    absl::erase_if(streams_, [&](const auto& entry) { return IsExpired(entry.second, now); });
  }

  // The highest rate of any other stream in bytes per second, or 0.
  double GetCompetingRate(const SenderId& stream_id, TimePoint now) const {
    double rate = 0;
    for (const auto& [other_id, stream] : streams_) {
      if (other_id != stream_id && !IsExpired(stream, now)) rate = std::max(rate, stream.rate);
    }
    return rate;
  }

 private:
  static constexpr Duration kPeriod = 40ms;

  struct Stream {
    double rate = 0;
    TimePoint period_start_time;
    size_t period_bytes = 0;
  };

  static bool IsExpired(const Stream& stream, TimePoint now) {
    return now - stream.period_start_time > 3 * kPeriod;
  }

  absl::flat_hash_map<SenderId, Stream> streams_;
};

// Shared by all sessions of a host.
struct HostLinkUsage {
  LinkUsage uplink;
  LinkUsage downlink;
};

}  // namespace flockfork
