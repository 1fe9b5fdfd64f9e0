#include "transport/congestion/flow_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "transport/congestion/median.h"
#include "transport/timing.h"

namespace flockfork {
namespace {

// Bounds a receiver's socket buffer and its queue of pages to install.
constexpr uint64_t kBacklogWindowBytes = 28 << 20;
// Bounds the sender's log.
constexpr uint64_t kLogWindowBytes = 40 << 20;
// Both grow with the image, whose memory dwarfs them, and so bridge longer stalls of one member.
constexpr uint64_t kImageBytesPerWindowByte = 200;
constexpr uint64_t kMaxWindowGrowthBytes = 64 << 20;
// Hosts that lack CPU queue datagrams in their sockets and relays, where the queueing delay does
// not show them. So the data in flight to the median member is limited to what arrives in twice the
// time of an undelayed frame and its feedback, plus this.
constexpr Duration kFlightAllowance = 20ms;
constexpr uint64_t kMinGroupFlightWindowBytes = 3 << 20;
// On a slow link, that minimum is only what is sent in this time.
constexpr Duration kMinGroupFlightDuration = 125ms;
// A single receiver is often one that has been removed for its slow link, where the start loses
// the whole window.
constexpr uint64_t kMinFlightWindowBytes = 256 << 10;
// A minority cannot lower the rate below this share of what the majority has sustained.
constexpr double kMinMajorityRateShare = 0.7;
// The rate does not follow a degraded member, which stays only while it receives this share.
constexpr double kMinDegradedRateShare = 0.85;
// A member that is short of CPU finishes no sooner outside the group, so it is charged only while
// it holds the stream under this share of its rate.
constexpr double kMinCpuLimitedRateShare = 0.25;
// A longer interval means that the sender itself did not run.
constexpr Duration kMaxAssessmentInterval = 100ms;
constexpr Duration kMaxLaggingDuration = 600ms;
// The short timeout applies only to a member for which the others are waiting.
constexpr Duration kBlockingSilenceTimeout = 400ms;
constexpr Duration kSilenceTimeout = 3s;
// Repairs make up for random loss, so a lasting shortfall means a full queue that is too short to
// show in the delay.
constexpr double kShortfallRateShare = 0.7;
constexpr uint32_t kMinShortfallCount = 4;
// Repairs are clocked by feedback: each report allows kRepairBytesPerFeedback, and each byte that
// has arrived kRepairBytesPerReceivedByte. They therefore cannot exceed a small multiple of the
// link.
constexpr uint64_t kRepairBytesPerFeedback = 4 << 10;
constexpr uint64_t kRepairBytesPerReceivedByte = 2;
// A member lags if it is behind the median member by this, plus the flight window.
constexpr Duration kMaxLagDuration = 100ms;
// A shorter queue, such as a burst from one relay, does not show the majority's capacity.
constexpr uint32_t kMinMajorityQueueIntervalCount = 3;
constexpr Duration kRepairLoadInterval = 500ms;
constexpr uint64_t kRateSampleBytes = 128 << 10;

bool IsLessCongested(const RateSample& left, const RateSample& right) {
  return std::pair(left.is_overflowing, left.queue_delay) <
         std::pair(right.is_overflowing, right.queue_delay);
}

uint64_t GetWindowGrowthBytes(uint64_t image_bytes) {
  return std::min(image_bytes / kImageBytesPerWindowByte, kMaxWindowGrowthBytes);
}

}  // namespace

FlowController::FlowController(const StreamLog& log, Duration delay_target, uint64_t image_bytes)
    : log_(log),
      backlog_window_bytes_(kBacklogWindowBytes + GetWindowGrowthBytes(image_bytes)),
      log_window_bytes_(kLogWindowBytes + GetWindowGrowthBytes(image_bytes)),
      rate_controller_(delay_target) {}

void FlowController::AddMember(Endpoint endpoint, Sequence start_sequence, TimePoint now) {
  MemberProgress& member = members_[endpoint];
  member = {.start_sequence = start_sequence,
            .cumulative_sequence = start_sequence,
            .end_sequence = start_sequence,
            .start_bytes = log_.GetOffset(start_sequence).wire_bytes,
            .feedback_time = now,
            .up_to_date_time = now};
  has_had_several_members_ |= members_.size() > 1;
  UpdateMemberLimit(member);
  UpdateGroupLimit();
}

void FlowController::RemoveMember(Endpoint endpoint) {
  const auto member = members_.find(endpoint);
  if (member == members_.end()) return;
  if (member->second.lagging_duration >= kMaxLaggingDuration ||
      delay_budgets_.IsExhausted(endpoint)) {
    rate_controller_.RaiseRate(0.9 * majority_rate_);
  }
  members_.erase(member);
  UpdateGroupLimit();
}

void FlowController::HandleFeedback(Endpoint endpoint, const proto::StreamFeedback& feedback,
                                    TimePoint now) {
  const auto entry = members_.find(endpoint);
  if (entry == members_.end()) return;
  MemberProgress& member = entry->second;
  if (!member.IsFeedbackCurrent(feedback, log_)) return;
  const uint64_t unique_bytes =
      std::max(member.unique_bytes, feedback.received_bytes() - feedback.duplicate_bytes());
  // The window may have shrunk.
  member.outstanding_repair_bytes =
      std::min(member.outstanding_repair_bytes, GetRepairWindowBytes(member) + kMaxBatchBytes);
  member.outstanding_repair_bytes -= std::min(
      member.outstanding_repair_bytes,
      kRepairBytesPerFeedback + kRepairBytesPerReceivedByte * (unique_bytes - member.unique_bytes));
  if (feedback.has_queue_delay_us()) {
    member.queue_delay = std::chrono::microseconds(feedback.queue_delay_us());
    member.round_trip_time = std::chrono::microseconds(ToWireTime(now) - feedback.echo_time_us());
    rate_controller_.AddRoundTripTime(member.round_trip_time);
    member.min_queue_delay =
        std::min(member.queue_delay, member.min_queue_delay.value_or(Duration::max()));
    const SentFrame* newest_frame = log_.FindFrame(feedback.end_sequence() - 1);
    if (newest_frame != nullptr && feedback.end_sequence() > member.end_sequence &&
        !member.is_degraded) {
      const Duration sample = std::min(now - newest_frame->send_time, 2 * feedback_delay_ + 1ms);
      feedback_delay_ += (sample - feedback_delay_) / static_cast<int64_t>(4 + members_.size());
    }
  }
  if (std::exchange(member.reported_bytes, feedback.received_bytes()) != feedback.received_bytes())
    member.arrival_report_time = now;
  member.cumulative_sequence = feedback.cumulative_sequence();
  member.end_sequence = feedback.end_sequence();
  member.backlog_bytes = feedback.backlog_bytes();
  member.unique_bytes = unique_bytes;
  member.feedback_time = now;
  member.competition = {feedback.competitor_count(), feedback.competitor_rate()};
  member.rate_meter.HandleFeedback(feedback, GetControlInterval() * 2 / 3);
  UpdateMemberLimit(member);
  UpdateGroupLimit();
  if (rate_controller_.IsStarting()) CheckStartOvershoot(now);
}

// The start would overload the link for a whole control interval, which relays make long. The
// members that they serve first see the queue earlier.
void FlowController::CheckStartOvershoot(TimePoint now) {
  const Duration max_delay = 2 * rate_controller_.GetDelayTarget();
  const size_t congested_count = std::ranges::count_if(members_, [&](const auto& entry) {
    return HasRecentArrival(entry.second, now) && entry.second.queue_delay > max_delay;
  });
  // The minority that has set the rate would end each probe, with the members to which it relays.
  const size_t tolerated_count = members_.size() / (has_probed_majority_ ? 2 : 4);
  if (congested_count > std::max<size_t>(1, tolerated_count)) rate_controller_.AbortStart();
}

void FlowController::UpdateRate(const RateSample& local, TimePoint now) {
  // Repairs are part of what a member should receive only if it is the only one.
  const double group_rate = members_.size() == 1 ? local.sent_rate : local.received_rate;
  const double expected_rate = std::min(group_rate, previous_sent_rate_);
  previous_sent_rate_ = group_rate;
  std::vector<MemberSample> samples;
  size_t reference_count = 0;
  for (auto& [endpoint, member] : members_) {
    if (!member.is_degraded) ++reference_count;
    member.is_too_slow = false;
    member.lagging_duration -= std::min(member.lagging_duration, local.interval);
    if (HasRecentArrival(member, now))
      samples.emplace_back(TakeSample(member, local, expected_rate), &member);
  }
  std::vector<MemberSample> reference_samples = samples;
  std::erase_if(reference_samples, [](const auto& sample) { return sample.second->is_degraded; });
  // Without the majority's feedback, as when multicast has stopped, the rate has no basis on which
  // to change.
  if (reference_samples.empty() || 2 * reference_samples.size() < reference_count) return;
  RateSample majority = FindMedian(
      reference_samples, [](const auto& sample) { return sample.first; }, IsLessCongested);
  majority.received_rate = FindMedian(
      reference_samples, [](const auto& sample) { return sample.first.received_rate; },
      std::greater());
  const MemberSample slowest = FindSlowestMember(samples, majority);
  rate_controller_.UpdateJitter(majority);
  // The start ignores the minority, to learn what the majority can take.
  rate_controller_.UpdateRate(rate_controller_.IsStarting() ? majority : slowest.first);
  UpdateMajorityRate(majority, slowest);
  const double fair_rate =
      cross_traffic_.fair_rate / static_cast<double>(1 + local.competition.stream_count);
  rate_controller_.RaiseRate(
      rate_floor_.UpdateFloor(fair_rate, expected_rate, majority.received_rate, local.interval));
  median_round_trip_time_ = FindMedian(
      reference_samples, [](const auto& sample) { return sample.second->round_trip_time; });
  LogInterval(majority, slowest.first);
}

void FlowController::LogInterval(const RateSample& majority, const RateSample& slowest) const {
  const StreamOffset end = log_.GetEndOffset();
  const auto get_free_kib = [](uint64_t limit, uint64_t used) {
    return (limit - std::min(limit, used)) >> 10;
  };
  spdlog::debug(
      "flow members={} interval_us={} sent={:.1f} received={:.1f} rate={:.1f} MB/s delay_us={} "
      "slowest_delay_us={} target_us={} jitter_us={} window_limited={:d} competitors={} "
      "starting={:d} fair_rate={:.1f} MB/s "
      "flight_room_kib={} log_room_kib={} backlog_room_kib={}",
      members_.size(), ToMicroseconds(majority.interval), majority.sent_rate / 1e6,
      majority.received_rate / 1e6, GetRate() / 1e6, ToMicroseconds(majority.queue_delay),
      ToMicroseconds(slowest.queue_delay), ToMicroseconds(rate_controller_.GetDelayTarget()),
      ToMicroseconds(rate_controller_.GetJitterAllowance()), majority.is_window_limited,
      slowest.competition.stream_count, rate_controller_.IsStarting(),
      cross_traffic_.fair_rate / 1e6, get_free_kib(flight_limit_bytes_, end.wire_bytes),
      get_free_kib(limit_.wire_bytes, end.wire_bytes),
      get_free_kib(limit_.backlog_bytes, end.backlog_bytes));
}

RateSample FlowController::TakeSample(MemberProgress& member, const RateSample& local,
                                      double expected_rate) {
  const double received_rate = member.rate_meter.GetRate();
  // A stream that is far below its rate fills no queue, and arrives too unevenly to compare rates.
  const bool is_short = local.sent_rate > GetRate() / 4 && received_rate > 0 &&
                        received_rate < kShortfallRateShare * expected_rate;
  member.shortfall_count = is_short ? member.shortfall_count + 1 : 0;
  // Without a new measurement, the last one fades.
  if (!member.min_queue_delay) member.queue_delay /= 2;
  // A single member reports too often for one report to filter the path's jitter.
  const Duration queue_delay = members_.size() == 1
                                   ? member.min_queue_delay.value_or(member.queue_delay)
                                   : member.queue_delay;
  return {.interval = local.interval,
          .queue_delay = queue_delay,
          .is_overflowing = member.shortfall_count >= kMinShortfallCount,
          .sent_rate = local.sent_rate,
          .received_rate = received_rate,
          .is_window_limited = local.is_window_limited,
          .competition = std::ranges::max(local.competition, member.competition, {},
                                          &Competition::stream_count)};
}

FlowController::MemberSample FlowController::FindSlowestMember(
    std::span<const MemberSample> samples, const RateSample& majority) {
  const Duration congestion_delay =
      majority.queue_delay + 2 * rate_controller_.GetDelayTarget() + 2ms;
  const double reference_rate = std::max(majority_rate_, majority.received_rate);
  const double min_rate = kMinMajorityRateShare * reference_rate;
  MemberSample slowest(majority, nullptr);
  for (auto [sample, member] : samples) {
    // Among many members one always has a passing queue, so the slowest is judged for longer.
    auto& delays = member->earlier_queue_delays;
    std::shift_right(delays.begin(), delays.end(), 1);
    delays[0] = std::exchange(member->min_queue_delay, std::nullopt).value_or(sample.queue_delay);
    sample.queue_delay = std::ranges::min(delays);
    sample.received_rate = member->rate_meter.GetMeanRate();
    const bool is_congested = sample.queue_delay > congestion_delay ||
                              (sample.is_overflowing && !majority.is_overflowing);
    const double min_member_rate =
        member->is_degraded ? kMinDegradedRateShare * reference_rate : min_rate;
    if (!is_congested || sample.received_rate >= min_member_rate) {
      if (!member->is_degraded && IsLessCongested(slowest.first, sample)) {
        slowest = {sample, member};
      }
    } else if (sample.received_rate > 0) {
      // A much slower link leaves no doubt, and every repair for the member is wasted.
      member->is_too_slow = true;
      member->lagging_duration += (sample.received_rate < min_rate / 2 ? 6 : 3) * sample.interval;
    }
  }
  return slowest;
}

void FlowController::UpdateMajorityRate(const RateSample& majority, const MemberSample& slowest) {
  const Duration target = rate_controller_.GetDelayTarget();
  const double sustained_rate = std::min({majority.sent_rate, majority.received_rate, GetRate()});
  // The queue of a slow relay also delays a part of what the others receive.
  const bool has_queue = majority.queue_delay > std::max(target, slowest.first.queue_delay) / 2 ||
                         majority.is_overflowing;
  majority_queue_interval_count_ = has_queue ? majority_queue_interval_count_ + 1 : 0;
  if (has_queue || majority.competition.stream_count > 0) {
    if (majority.competition.stream_count > 0) {
      majority_rate_ = std::min(majority_rate_, GetRate());
    } else if (majority_queue_interval_count_ >= kMinMajorityQueueIntervalCount) {
      majority_rate_ += (std::max(majority.received_rate, GetRate() / 2) - majority_rate_) / 4;
    }
    minority_limit_duration_ = {};
    return;
  }
  majority_rate_ = std::max(majority_rate_, sustained_rate);
  rate_controller_.RaiseRate(kMinMajorityRateShare * majority_rate_);
  const auto& [sample, member] = slowest;
  if (member != nullptr && (sample.queue_delay > target / 2 || sample.is_overflowing)) {
    minority_limit_duration_ += majority.interval;
    member->rate_limit_delay +=
        FromSeconds(ToSeconds(majority.interval) *
                    std::max(0.0, 1 - std::min(GetRate(), previous_sent_rate_) / majority_rate_));
  }
  if (minority_limit_duration_ > majority_probe_interval_) {
    minority_limit_duration_ = {};
    majority_probe_interval_ *= 2;
    has_probed_majority_ = true;
    rate_controller_.RepeatStart();
  }
}

void FlowController::AssessMembers(bool has_waiting_frames, TimePoint now) {
  const Duration elapsed_time = now - std::exchange(assessment_time_, now);
  const uint64_t end_bytes = log_.GetEndOffset().wire_bytes;
  const uint64_t sent_bytes = end_bytes - std::exchange(assessed_bytes_, end_bytes);
  delay_budgets_.RefillBudgets(elapsed_time);
  if (members_.empty()) return;

  const uint64_t median_bytes = FindMedianDeliveredBytes();
  const uint64_t max_lag_bytes =
      GetFlightWindowBytes() + static_cast<uint64_t>(GetRate() * ToSeconds(kMaxLagDuration));
  // Loss that affects all members is nobody's fault.
  const uint64_t median_repair_bytes = FindMedianRepairBytes();
  const bool is_majority_waiting = IsMajorityWaiting(now);
  for (auto& [endpoint, member] : members_) {
    member.is_lagging = member.GetDeliveredBytes() + max_lag_bytes < median_bytes;
    if (!member.is_lagging) member.up_to_date_time = now;
    const uint64_t free_repair_bytes = (member.is_degraded ? 1 : 2) * median_repair_bytes;
    const uint64_t charged_bytes =
        std::clamp(free_repair_bytes, member.charged_repair_bytes, member.repair_bytes);
    member.charged_repair_bytes = member.repair_bytes;
    Duration delay = std::exchange(member.rate_limit_delay, {}) +
                     GetTransmissionTime(member.repair_bytes - charged_bytes, GetUnhinderedRate());
    // Such a member also takes repairs from its siblings' uplinks, which the sender cannot see.
    const bool is_overflowing =
        delay > Duration{} && member.queue_delay > 2 * rate_controller_.GetDelayTarget();
    if (member.is_degraded && HasRecentArrival(member, now) &&
        (is_overflowing || member.is_lagging)) {
      delay = std::max(delay, std::min(elapsed_time, kMaxAssessmentInterval));
    } else if (is_majority_waiting && !HasWindowSpace(member, backlog_window_bytes_ / 8)) {
      delay =
          ComputeWindowDelay(member, std::min(elapsed_time, kMaxAssessmentInterval), sent_bytes);
    }
    if (has_waiting_frames && delay != Duration{}) delay_budgets_.ChargeDelay(endpoint, delay);
  }
}

void FlowController::CheckRepairLoad(TimePoint now) {
  if (members_.empty() || now - load_start_time_ < kRepairLoadInterval) return;
  const Duration duration = now - std::exchange(load_start_time_, now);
  const uint64_t end_bytes = log_.GetEndOffset().wire_bytes;
  const uint64_t frame_bytes = end_bytes - std::exchange(load_start_bytes_, end_bytes);
  std::vector<uint64_t> arrived_bytes;
  arrived_bytes.reserve(members_.size());
  for (auto& [endpoint, member] : members_) {
    arrived_bytes.push_back(member.reported_bytes -
                            std::min(member.reported_bytes, std::exchange(member.load_start_bytes,
                                                                          member.reported_bytes)));
  }
  // Random loss causes repairs too, but no queue.
  const Duration queue_delay =
      FindMedian(members_, [](const auto& entry) { return entry.second.queue_delay; });
  const uint64_t repair_bytes = std::exchange(load_repair_bytes_, 0);
  // Only new frames measure the queue, so without them its value is outdated.
  if (frame_bytes == 0 || repair_bytes <= std::max(frame_bytes, kRateSampleBytes) ||
      queue_delay <= rate_controller_.GetDelayTarget() / 2) {
    return;
  }
  // Repairs for single members take the sender's rate, but do not arrive at the others.
  const uint64_t max_bytes =
      std::max(FindMedian(arrived_bytes, [](uint64_t bytes) { return bytes; }),
               (frame_bytes + repair_bytes) / 2);
  rate_controller_.LimitCapacity(static_cast<double>(max_bytes) / ToSeconds(duration));
  majority_rate_ = std::min(majority_rate_, GetRate());
}

Duration FlowController::ComputeWindowDelay(const MemberProgress& member, Duration elapsed_time,
                                            uint64_t sent_bytes) const {
  const double rate = GetUnhinderedRate();
  // Only losses close the log window before the backlog window.
  const bool is_short_of_cpu =
      member.limit.wire_bytes > log_.GetEndOffset().wire_bytes + backlog_window_bytes_ / 8 &&
      !member.is_degraded;
  return elapsed_time -
         GetTransmissionTime(sent_bytes, is_short_of_cpu ? kMinCpuLimitedRateShare * rate : rate);
}

double FlowController::GetUnhinderedRate() const { return std::max(majority_rate_, GetRate()); }

bool FlowController::IsMajorityWaiting(TimePoint now) const {
  const size_t waiting_count = std::ranges::count_if(members_, [&](const auto& entry) {
    return GetSilence(entry.second, now) < kBlockingSilenceTimeout / 2 &&
           HasWindowSpace(entry.second, backlog_window_bytes_ / 4);
  });
  return 2 * waiting_count >= members_.size();
}

std::vector<Endpoint> FlowController::FindFailedMembers(TimePoint now) const {
  const bool is_majority_waiting = IsMajorityWaiting(now);
  std::vector<Endpoint> endpoints;
  for (const auto& [endpoint, member] : members_) {
    const bool is_blocking = is_majority_waiting && !HasWindowSpace(member, 0);
    // The waits for different members add up, while their catch-ups run in parallel.
    const bool may_block = !member.is_degraded || members_.size() <= kMaxSmallGroupSize;
    if (member.lagging_duration >= kMaxLaggingDuration || delay_budgets_.IsExhausted(endpoint) ||
        (is_blocking && !may_block) ||
        GetSilence(member, now) > (is_blocking ? kBlockingSilenceTimeout : kSilenceTimeout)) {
      endpoints.push_back(endpoint);
    }
  }
  return endpoints;
}

bool FlowController::HasWindowSpace(const MemberProgress& member, uint64_t free_bytes) const {
  const StreamOffset end = log_.GetEndOffset();
  return member.limit.wire_bytes > end.wire_bytes + free_bytes &&
         member.limit.backlog_bytes > end.backlog_bytes + free_bytes;
}

bool FlowController::ShouldRepair(Endpoint endpoint) const {
  const auto entry = members_.find(endpoint);
  return entry != members_.end() &&
         entry->second.outstanding_repair_bytes < GetRepairWindowBytes(entry->second);
}

void FlowController::RecordRepair(Endpoint requester, std::optional<Endpoint> relay,
                                  size_t size_bytes) {
  const auto entry = members_.find(requester);
  if (entry == members_.end()) return;
  load_repair_bytes_ += size_bytes;
  entry->second.outstanding_repair_bytes += size_bytes;
  const auto relay_entry = members_.find(relay.value_or(requester));
  if (relay_entry == members_.end()) return;
  (relay_entry->second.is_degraded ? relay_entry : entry)->second.repair_bytes += size_bytes;
}

Sequence FlowController::GetHealthyStableSequence() const {
  Sequence sequence = log_.GetEndSequence();
  for (const auto& [endpoint, member] : members_) {
    if (!member.is_degraded) sequence = std::min(sequence, member.cumulative_sequence);
  }
  return sequence;
}

Duration FlowController::GetSilence(const MemberProgress& member, TimePoint now) const {
  if (HasProcessedStream(member)) return {};
  const SentFrame* oldest_frame = log_.FindFrame(member.cumulative_sequence);
  if (oldest_frame == nullptr) return now - member.feedback_time;
  return now - std::max(member.feedback_time, oldest_frame->send_time);
}

bool FlowController::IsWindowOpen(bool is_urgent) const {
  const StreamOffset end = log_.GetEndOffset();
  const uint64_t slack_bytes = is_urgent ? backlog_window_bytes_ / 4 : 0;
  return end.wire_bytes < std::min(limit_.wire_bytes, flight_limit_bytes_) + slack_bytes &&
         end.backlog_bytes < limit_.backlog_bytes + slack_bytes;
}

bool FlowController::HasProcessedStream(const MemberProgress& member) const {
  return member.cumulative_sequence == log_.GetEndSequence() && member.backlog_bytes == 0;
}

Duration FlowController::GetControlInterval() const {
  const Duration interval = std::max(feedback_delay_ + GetFeedbackInterval(members_.size()),
                                     GetTransmissionTime(kRateSampleBytes, GetRate()));
  return std::clamp<Duration>(interval, 8ms, 200ms);
}

void FlowController::UpdateMemberLimit(MemberProgress& member) const {
  member.limit = {
      .wire_bytes = log_.GetOffset(member.cumulative_sequence).wire_bytes + log_window_bytes_,
      .backlog_bytes = log_.GetOffset(member.end_sequence).backlog_bytes + backlog_window_bytes_ -
                       std::min(member.backlog_bytes, backlog_window_bytes_)};
}

void FlowController::UpdateGroupLimit() {
  constexpr uint64_t kUnlimited = std::numeric_limits<int64_t>::max();
  limit_ = {kUnlimited, kUnlimited};
  flight_limit_bytes_ = kUnlimited;
  stable_sequence_ = log_.GetEndSequence();
  if (members_.empty()) return;
  for (const auto& [endpoint, member] : members_) {
    limit_.wire_bytes = std::min(limit_.wire_bytes, member.limit.wire_bytes);
    limit_.backlog_bytes = std::min(limit_.backlog_bytes, member.limit.backlog_bytes);
    stable_sequence_ = std::min(stable_sequence_, member.cumulative_sequence);
  }
  flight_limit_bytes_ = FindMedianDeliveredBytes() + GetFlightWindowBytes();
}

uint64_t FlowController::FindMedianRepairBytes() const {
  return FindMedian(members_, [](const auto& entry) { return entry.second.repair_bytes; });
}

uint64_t FlowController::FindMedianDeliveredBytes() const {
  return FindMedian(
      members_, [](const auto& entry) { return entry.second.GetDeliveredBytes(); }, std::greater());
}

uint64_t FlowController::GetFlightWindowBytes() const {
  // A smaller window would not drain the queues that other programs fill.
  const Duration round_trip_time =
      cross_traffic_.is_present ? median_round_trip_time_ : rate_controller_.GetRoundTripTime();
  const Duration loop_time =
      round_trip_time + relay_duration_ / 2 + GetFeedbackInterval(members_.size());
  const double size_bytes =
      rate_controller_.GetPeakReceivedRate() * ToSeconds(2 * loop_time + kFlightAllowance);
  const uint64_t min_group_bytes =
      std::min(kMinGroupFlightWindowBytes,
               static_cast<uint64_t>(GetSharedLinkRate() * ToSeconds(kMinGroupFlightDuration)));
  return std::max({static_cast<uint64_t>(size_bytes), kMinFlightWindowBytes,
                   has_had_several_members_ ? min_group_bytes : 0});
}

uint64_t FlowController::GetRepairWindowBytes(const MemberProgress& member) const {
  return member.is_degraded ? kMinFlightWindowBytes : GetFlightWindowBytes() / 2;
}

bool FlowController::HasRecentArrival(const MemberProgress& member, TimePoint now) const {
  return now - member.arrival_report_time < 10ms + 2 * GetControlInterval();
}

}  // namespace flockfork
