#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "proto/transport.pb.h"
#include "transport/congestion/link_usage.h"
#include "transport/congestion/stream_log.h"

namespace flockfork {

// Derives a receiver's rate from the byte counts and arrival times that it reports.
class ReceivedRateMeter {
 public:
  // A measurement spans at least `min_duration`.
  void HandleFeedback(const proto::StreamFeedback& feedback, Duration min_duration);

  // In bytes per second, or 0 if unknown.
  double GetRate() const { return rate_; }
  double GetMeanRate() const { return mean_rate_; }

 private:
  double rate_ = 0;
  double mean_rate_ = 0;
  // The feedback's values at the end of the last measurement.
  uint64_t received_bytes_ = 0;
  uint32_t arrival_time_us_ = 0;
};

// What the sender knows about one receiver of a stream.
struct MemberProgress {
  // False if `feedback` is from an earlier membership, has been overtaken, or is impossible.
  bool IsFeedbackCurrent(const proto::StreamFeedback& feedback, const StreamLog& log) const;
  uint64_t GetDeliveredBytes() const { return start_bytes + unique_bytes; }

  Sequence start_sequence = 0;
  Sequence cumulative_sequence = 0;
  Sequence end_sequence = 0;
  uint64_t backlog_bytes = 0;
  uint64_t reported_bytes = 0;  // Received in total.
  // The stream's bytes before `start_sequence`, and those that it has received since.
  uint64_t start_bytes = 0;
  uint64_t unique_bytes = 0;
  TimePoint feedback_time;
  TimePoint arrival_report_time;  // Of the last feedback that reported new datagrams.
  // The member can take the stream up to this offset.
  StreamOffset limit;

  Duration round_trip_time{};
  Duration queue_delay{};
  // The lowest in the current control interval, and in the ones before it.
  std::optional<Duration> min_queue_delay;
  std::array<Duration, 3> earlier_queue_delays{};
  Competition competition;
  ReceivedRateMeter rate_meter;
  // When it last had nearly as much of the stream as the median member.
  TimePoint up_to_date_time;
  bool is_lagging = false;  // As of the last assessment.
  // Whether its link is much worse than the others'. At most half of the members are degraded.
  bool is_degraded = false;

  // The retransmissions that it has caused, and the part of them that has been assessed.
  uint64_t repair_bytes = 0;
  uint64_t charged_repair_bytes = 0;
  uint64_t load_start_bytes = 0;  // `reported_bytes` at the last FlowController::CheckRepairLoad.
  // Retransmitted at its request, and not yet made up for by its feedback.
  uint64_t outstanding_repair_bytes = 0;
  // What the others have lost to its lower rate since the budgets were last charged.
  Duration rate_limit_delay{};

  // Consecutive control intervals in which it received much less than was sent.
  uint32_t shortfall_count = 0;
  // Whether its link was congested, and too slow to follow, in the last control interval.
  bool is_too_slow = false;
  // For how long it has been too slow, weighted by the evidence.
  Duration lagging_duration{};
};

}  // namespace flockfork
