#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "proto/transport.pb.h"
#include "transport/congestion/cross_traffic.h"
#include "transport/congestion/delay_budgets.h"
#include "transport/congestion/member_progress.h"
#include "transport/congestion/rate_controller.h"
#include "transport/congestion/stream_log.h"
#include "transport/peer_group.h"

namespace flockfork {

// In a group of up to this size, one member relays much of the stream.
inline constexpr size_t kMaxSmallGroupSize = 4;

// How often each of `member_count` receivers reports. The sender gets at most 4,000 reports/s.
inline Duration GetFeedbackInterval(size_t member_count) {
  return 2ms + member_count * Duration(250us);
}

// Derives a stream's rate and window from the feedback of its members. The rate follows the slowest
// member, unless that would cost the majority too much: such a member is reported for removal.
class FlowController {
 public:
  using MemberMap = absl::btree_map<Endpoint, MemberProgress>;

  FlowController(const StreamLog& log, Duration delay_target, uint64_t image_bytes);

  void AddMember(Endpoint endpoint, Sequence start_sequence, TimePoint now);
  void RemoveMember(Endpoint endpoint);
  // Ignores feedback from other hosts and from an earlier membership.
  void HandleFeedback(Endpoint endpoint, const proto::StreamFeedback& feedback, TimePoint now);

  void SetDegraded(Endpoint member, bool is_degraded) {
    members_.at(member).is_degraded = is_degraded;
  }
  // The time that a relay takes to forward one frame, or zero.
  void SetRelayDuration(Duration duration) { relay_duration_ = duration; }
  void SetCrossTraffic(const CrossTraffic& cross_traffic) { cross_traffic_ = cross_traffic; }

  // Ends a control interval. `local` has what the sender has observed itself, and as its
  // received rate the rate of what it has sent to all members.
  void UpdateRate(const RateSample& local, TimePoint now);

  // Compares each member with the median, and charges it for the time that the others have lost
  // since the last call. That needs no feedback from the member, and no control interval.
  void AssessMembers(bool has_waiting_frames, TimePoint now);

  // Control intervals need bulk data. This lowers the rate if fault replies and their repairs alone
  // overflow the members' queues.
  void CheckRepairLoad(TimePoint now);

  // Members that hold the others back, because they are too slow or do not answer. One that is
  // merely late stays, since removing it would add a transfer to hosts that may be overloaded.
  std::vector<Endpoint> FindFailedMembers(TimePoint now) const;

  // Whether `endpoint` is a member that has confirmed enough of its earlier retransmissions.
  bool ShouldRepair(Endpoint endpoint) const;
  // `relay` was to forward the original, and is taken for the cause if it is degraded or removed.
  void RecordRepair(Endpoint requester, std::optional<Endpoint> relay, size_t size_bytes);
  uint64_t FindMedianRepairBytes() const;

  // For how long `member` has owed feedback.
  Duration GetSilence(const MemberProgress& member, TimePoint now) const;

  // Whether every member has room for another frame. Urgent ones may exceed the backlog limit.
  bool IsWindowOpen(bool is_urgent) const;
  // Whether every member has received and processed everything.
  bool HasProcessedStream(const MemberProgress& member) const;
  // Every member has the datagrams below this one.
  Sequence GetStableSequence() const { return stable_sequence_; }
  // The same without the degraded members.
  Sequence GetHealthyStableSequence() const;
  // The time from sending a frame until feedback about it arrives.
  Duration GetFeedbackDelay() const { return feedback_delay_; }
  Duration GetControlInterval() const;

  const MemberMap& GetMembers() const { return members_; }
  RateController& GetRateController() { return rate_controller_; }
  double GetRate() const { return rate_controller_.GetRate(); }
  double GetLinkRate() const { return rate_controller_.GetLinkRate(); }
  double GetSharedLinkRate() const { return rate_controller_.GetSharedLinkRate(); }

 private:
  using MemberSample = std::pair<RateSample, MemberProgress*>;

  void UpdateMemberLimit(MemberProgress& member) const;
  void UpdateGroupLimit();
  uint64_t FindMedianDeliveredBytes() const;
  uint64_t GetFlightWindowBytes() const;
  uint64_t GetRepairWindowBytes(const MemberProgress& member) const;
  bool HasWindowSpace(const MemberProgress& member, uint64_t free_bytes) const;
  bool IsMajorityWaiting(TimePoint now) const;
  // The part of `elapsed_time` that the stream, which has advanced by `sent_bytes`, has lost to the
  // windows of `member`.
  Duration ComputeWindowDelay(const MemberProgress& member, Duration elapsed_time,
                              uint64_t sent_bytes) const;
  // What the stream would carry without a slow minority.
  double GetUnhinderedRate() const;
  RateSample TakeSample(MemberProgress& member, const RateSample& local, double expected_rate);
  // Returns the most congested member that is not too slow to follow, and counts the others' lag.
  MemberSample FindSlowestMember(std::span<const MemberSample> samples, const RateSample& majority);
  void UpdateMajorityRate(const RateSample& majority, const MemberSample& slowest);
  void LogInterval(const RateSample& majority, const RateSample& slowest) const;
  void CheckStartOvershoot(TimePoint now);
  bool HasRecentArrival(const MemberProgress& member, TimePoint now) const;

  const StreamLog& log_;
  const uint64_t backlog_window_bytes_;
  const uint64_t log_window_bytes_;
  RateController rate_controller_;
  CrossTraffic cross_traffic_;
  RateFloor rate_floor_;
  MemberMap members_;
  bool has_had_several_members_ = false;
  DelayBudgets delay_budgets_;
  // The period that CheckRepairLoad assesses next.
  TimePoint load_start_time_;
  uint64_t load_start_bytes_ = 0;
  uint64_t load_repair_bytes_ = 0;
  // As of the last AssessMembers.
  TimePoint assessment_time_;
  uint64_t assessed_bytes_ = 0;
  StreamOffset limit_;  // The lowest of the members'.
  uint64_t flight_limit_bytes_ = 0;
  Duration relay_duration_{};
  Sequence stable_sequence_ = 0;
  Duration feedback_delay_ = 2ms;
  Duration median_round_trip_time_{};  // With the present queues.
  // The highest rate that the majority has sustained since it was last congested.
  double majority_rate_ = 0;
  uint32_t majority_queue_interval_count_ = 0;  // Consecutive ones.
  double previous_sent_rate_ = 0;
  // For how long a minority has set the rate, and after how long the majority is probed again.
  Duration minority_limit_duration_{};
  Duration majority_probe_interval_ = 500ms;
  bool has_probed_majority_ = false;
};

}  // namespace flockfork
