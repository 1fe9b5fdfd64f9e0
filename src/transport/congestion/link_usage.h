#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>

#include "base/time.h"
#include "transport/timing.h"
#include "transport/wire/datagram.h"

namespace flockfork {

// The other streams on a link.
struct Competition {
  size_t stream_count = 0;
  double max_rate = 0;  // In bytes per second.
};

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

  Competition GetCompetition(const SenderId& stream_id, TimePoint now) const {
    Competition competition;
    for (const auto& [other_id, stream] : streams_) {
      if (other_id == stream_id || IsExpired(stream, now) || stream.rate < kMinRate) continue;
      ++competition.stream_count;
      competition.max_rate = std::max(competition.max_rate, stream.rate);
    }
    return competition;
  }

 private:
  static constexpr Duration kPeriod = 40ms;
  static constexpr double kMinRate = 2e6;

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
