#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "proto/transport.pb.h"

namespace flockfork {

// Decides when one host may join the group again after a removal. The group serves a host faster
// than one helper can, so it returns before it has caught up, unless its link is too slow: that
// attempt would delay both the host and the others. See journal/page-fan-out.md.
class RejoinPolicy {
 public:
  // The totals of what the host has received from any source, and of the group stream.
  struct Traffic {
    uint64_t host_bytes = 0;
    uint64_t stream_bytes = 0;
    bool is_group_small = false;  // A failed attempt then disturbs much of the stream.
  };

  void HandleJoin(TimePoint now);
  // Precedes HandleRemoval if the cause is that the host has not kept up since `up_to_date_time`.
  void HandleFailure(bool is_link_slow, TimePoint up_to_date_time, Traffic traffic, TimePoint now);
  void HandleRemoval(TimePoint now);

  // `traffic` is absent while the stream is idle.
  bool MayJoin(const proto::ReceiverStatus& status, std::optional<Traffic> traffic,
               TimePoint now) const;
  // The first condition of MayJoin. The backoff doubles with each removal.
  bool HasBackoffEnded(const proto::ReceiverStatus& status, TimePoint now) const;
  // Whether it has failed, but only a few times since it last kept up.
  bool HasTrialsLeft() const;
  bool IsRemoved() const { return earliest_join_time_.has_value(); }
  // Whether it is removed because it did not keep up.
  bool HasFailed() const { return failure_time_.has_value(); }
  bool HasBeenRemoved() const { return removal_count_ > 0; }

 private:
  Duration ApplyBackoff(Duration delay) const;
  bool IsRetryDue(Traffic traffic, TimePoint now) const;

  TimePoint join_time_;
  uint32_t removal_count_ = 0;  // Since the host last kept up.
  std::optional<TimePoint> earliest_join_time_;
  // Until then it may join without having shown anything.
  TimePoint early_join_deadline_;
  std::optional<TimePoint> failure_time_;
  Traffic failure_traffic_;
};

}  // namespace flockfork
