#include "transport/flow_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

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
// time of an undelayed block and its feedback, plus this.
constexpr Duration kFlightAllowance = 20ms;
constexpr uint64_t kMinGroupFlightWindowBytes = 3 << 20;
// A single receiver is often one that has been removed for its slow link, where the start loses
// the whole window.
constexpr uint64_t kMinSingleFlightWindowBytes = 768 << 10;
// A minority cannot lower the rate below this share of what the majority has sustained.
constexpr double kMinMajorityRateShare = 0.7;
constexpr double kStalledRateShare = 0.25;
constexpr Duration kMaxLaggingDuration = 600ms;
// The short timeout applies only to a member for which the others are waiting.
constexpr Duration kBlockingSilenceTimeout = 400ms;
constexpr Duration kSilenceTimeout = 3s;
// Repairs make up for random loss, so a lasting shortfall means a full queue that is too short to
// show in the delay.
constexpr double kShortfallRateShare = 0.7;
constexpr uint32_t kMinShortfallCount = 4;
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
            .feedback_time = now};
  UpdateMemberLimit(member);
  UpdateGroupLimit();
}

void FlowController::RemoveMember(Endpoint endpoint) {
  const auto member = members_.find(endpoint);
  if (member == members_.end()) return;
  if (member->second.lagging_duration >= kMaxLaggingDuration) {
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
  if (feedback.has_queue_delay_us()) {
    member.queue_delay = std::chrono::microseconds(feedback.queue_delay_us());
    rate_controller_.AddRoundTripTime(
        std::chrono::microseconds(ToWireTime(now) - feedback.echo_time_us()));
    member.min_queue_delay =
        std::min(member.queue_delay, member.min_queue_delay.value_or(Duration::max()));
    const SentBlock* newest_block = log_.FindBlock(feedback.end_sequence() - 1);
    if (newest_block != nullptr && feedback.end_sequence() > member.end_sequence) {
      const Duration sample = std::min(now - newest_block->send_time, 2 * feedback_delay_ + 1ms);
      feedback_delay_ += (sample - feedback_delay_) / static_cast<int64_t>(4 + members_.size());
    }
  }
  if (std::exchange(member.reported_bytes, feedback.received_bytes()) != feedback.received_bytes())
    member.arrival_report_time = now;
  member.cumulative_sequence = feedback.cumulative_sequence();
  member.end_sequence = feedback.end_sequence();
  member.backlog_bytes = feedback.backlog_bytes();
  member.unique_bytes = feedback.received_bytes() - feedback.duplicate_bytes();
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
  if (congested_count > std::max<size_t>(1, members_.size() / 4)) rate_controller_.AbortStart();
}

void FlowController::UpdateRate(const RateSample& local, TimePoint now) {
  UpdateWindowLag(local);
  // Repairs are part of what a member should receive only if it is the only one.
  const double group_rate = members_.size() == 1 ? local.sent_rate : local.received_rate;
  const double expected_rate = std::min(group_rate, previous_sent_rate_);
  previous_sent_rate_ = group_rate;
  std::vector<MemberSample> samples;
  for (auto& [endpoint, member] : members_) {
    member.is_too_slow = false;
    if (HasRecentArrival(member, now))
      samples.emplace_back(TakeSample(member, local, expected_rate), &member);
  }
  // Without the majority's feedback, as when multicast has stopped, the rate has no basis on which
  // to change.
  if (samples.empty() || 2 * samples.size() < members_.size()) return;
  std::ranges::sort(samples, IsLessCongested, &MemberSample::first);
  // The lower median, so that one of two members can be found slow.
  const size_t median_index = (samples.size() - 1) / 2;
  RateSample majority = samples[median_index].first;
  std::ranges::sort(samples, std::greater(),
                    [](const MemberSample& sample) { return sample.first.received_rate; });
  majority.received_rate = samples[median_index].first.received_rate;
  const RateSample slowest = FindSlowestMember(samples, majority);
  rate_controller_.UpdateJitter(majority);
  // The start ignores the minority, to learn what the majority can take.
  rate_controller_.Update(rate_controller_.IsStarting() ? majority : slowest);
  UpdateMajorityRate(majority, slowest);
  LogInterval(majority, slowest);
}

void FlowController::LogInterval(const RateSample& majority, const RateSample& slowest) const {
  const StreamOffset end = log_.GetEndOffset();
  const auto get_room = [](uint64_t limit, uint64_t used) {
    return (limit - std::min(limit, used)) >> 10;
  };
  spdlog::debug(
      "flow members={} interval_us={} sent={:.1f} received={:.1f} rate={:.1f} MB/s delay_us={} "
      "slowest_delay_us={} target_us={} jitter_us={} window_limited={:d} competitors={} "
      "starting={:d} "
      "flight_room_kib={} log_room_kib={} backlog_room_kib={}",
      members_.size(), ToMicroseconds(majority.interval), majority.sent_rate / 1e6,
      majority.received_rate / 1e6, GetRate() / 1e6, ToMicroseconds(majority.queue_delay),
      ToMicroseconds(slowest.queue_delay), ToMicroseconds(rate_controller_.GetDelayTarget()),
      ToMicroseconds(rate_controller_.GetJitterAllowance()), majority.is_window_limited,
      slowest.competition.stream_count, rate_controller_.IsStarting(),
      get_room(flight_limit_bytes_, end.wire_bytes), get_room(limit_.wire_bytes, end.wire_bytes),
      get_room(limit_.backlog_bytes, end.backlog_bytes));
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

RateSample FlowController::FindSlowestMember(std::span<const MemberSample> samples,
                                             const RateSample& majority) {
  congestion_delay_ = majority.queue_delay + 2 * rate_controller_.GetDelayTarget() + 2ms;
  const double min_rate = kMinMajorityRateShare * std::max(majority_rate_, majority.received_rate);
  RateSample slowest = majority;
  for (auto [sample, member] : samples) {
    // Among many members one always has a passing queue, so the slowest is judged for longer.
    auto& delays = member->earlier_queue_delays;
    std::shift_right(delays.begin(), delays.end(), 1);
    delays[0] = std::exchange(member->min_queue_delay, std::nullopt).value_or(sample.queue_delay);
    sample.queue_delay = std::ranges::min(delays);
    sample.received_rate = member->rate_meter.GetMeanRate();
    const bool is_congested = sample.queue_delay > congestion_delay_ ||
                              (sample.is_overflowing && !majority.is_overflowing);
    if (!is_congested || sample.received_rate >= min_rate) {
      slowest = std::max(slowest, sample, IsLessCongested);
    } else if (sample.received_rate > 0) {
      // A much slower link leaves no doubt, and every repair for the member is wasted.
      member->is_too_slow = true;
      member->lagging_duration += (sample.received_rate < min_rate / 2 ? 6 : 3) * sample.interval;
    }
  }
  return slowest;
}

void FlowController::UpdateMajorityRate(const RateSample& majority, const RateSample& slowest) {
  const Duration target = rate_controller_.GetDelayTarget();
  const double sustained_rate = std::min({majority.sent_rate, majority.received_rate, GetRate()});
  if (majority.queue_delay > target / 2 || majority.is_overflowing ||
      majority.competition.stream_count > 0) {
    majority_rate_ = std::min(majority_rate_, GetRate());
    minority_limit_duration_ = {};
    return;
  }
  majority_rate_ = std::max(majority_rate_, sustained_rate);
  rate_controller_.RaiseRate(kMinMajorityRateShare * majority_rate_);
  if (slowest.queue_delay > target / 2) minority_limit_duration_ += majority.interval;
  if (minority_limit_duration_ > majority_probe_interval_) {
    minority_limit_duration_ = {};
    majority_probe_interval_ *= 2;
    rate_controller_.Restart();
  }
}

void FlowController::UpdateWindowLag(const RateSample& local) {
  const Duration interval = local.interval;
  // A member that is short of CPU finishes no sooner outside the group, so it is removed only if it
  // costs the others most of their rate.
  const bool is_stalled =
      local.sent_rate < kStalledRateShare * std::min(majority_rate_, GetRate()) ||
      local.sent_rate == 0;
  const size_t roomy_count = std::ranges::count_if(members_, [&](const auto& entry) {
    return HasRoom(entry.second, backlog_window_bytes_ / 2);
  });
  for (auto& [endpoint, member] : members_) {
    if (is_stalled && 2 * roomy_count >= members_.size() &&
        !HasRoom(member, backlog_window_bytes_ / 8)) {
      member.lagging_duration += interval;
    } else {
      member.lagging_duration -= std::min(member.lagging_duration, interval);
    }
  }
}

std::vector<Endpoint> FlowController::FindFailedMembers(TimePoint now) const {
  const size_t responsive_count = std::ranges::count_if(members_, [&](const auto& entry) {
    return GetSilence(entry.second, now) < kBlockingSilenceTimeout / 2 &&
           HasRoom(entry.second, backlog_window_bytes_ / 8);
  });
  const bool is_majority_waiting = 2 * responsive_count >= members_.size();
  std::vector<Endpoint> endpoints;
  for (const auto& [endpoint, member] : members_) {
    const bool is_blocking = is_majority_waiting && !HasRoom(member, 0);
    if (member.lagging_duration >= kMaxLaggingDuration ||
        GetSilence(member, now) > (is_blocking ? kBlockingSilenceTimeout : kSilenceTimeout)) {
      endpoints.push_back(endpoint);
    }
  }
  return endpoints;
}

bool FlowController::HasRoom(const MemberProgress& member, uint64_t room_bytes) const {
  const StreamOffset end = log_.GetEndOffset();
  return member.limit.wire_bytes > end.wire_bytes + room_bytes &&
         member.limit.backlog_bytes > end.backlog_bytes + room_bytes;
}

bool FlowController::ShouldRepair(Endpoint endpoint, TimePoint now) const {
  const auto entry = members_.find(endpoint);
  if (entry == members_.end()) return false;
  const MemberProgress& member = entry->second;
  // The verdict takes three control intervals, in which repairs would fill the sender's uplink.
  const bool is_link_full = member.is_too_slow || (member.queue_delay > congestion_delay_ &&
                                                   member.rate_meter.GetRate() < GetRate() / 2);
  return !is_link_full || now - member.arrival_report_time > 2 * GetControlInterval();
}

Duration FlowController::GetSilence(const MemberProgress& member, TimePoint now) const {
  if (IsSettled(member)) return {};
  const SentBlock* oldest_block = log_.FindBlock(member.cumulative_sequence);
  if (oldest_block == nullptr) return now - member.feedback_time;
  return now - std::max(member.feedback_time, oldest_block->send_time);
}

bool FlowController::IsWindowOpen(bool is_urgent) const {
  const StreamOffset end = log_.GetEndOffset();
  const uint64_t slack_bytes = is_urgent ? backlog_window_bytes_ / 4 : 0;
  return end.wire_bytes < std::min(limit_.wire_bytes, flight_limit_bytes_) + slack_bytes &&
         end.backlog_bytes < limit_.backlog_bytes + slack_bytes;
}

bool FlowController::IsSettled(const MemberProgress& member) const {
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
  std::vector<uint64_t> delivered_bytes;
  delivered_bytes.reserve(members_.size());
  for (const auto& [endpoint, member] : members_) {
    delivered_bytes.push_back(member.start_bytes + member.unique_bytes);
    limit_.wire_bytes = std::min(limit_.wire_bytes, member.limit.wire_bytes);
    limit_.backlog_bytes = std::min(limit_.backlog_bytes, member.limit.backlog_bytes);
    stable_sequence_ = std::min(stable_sequence_, member.cumulative_sequence);
  }
  const auto median = delivered_bytes.begin() + std::ssize(delivered_bytes) / 2;
  std::ranges::nth_element(delivered_bytes, median);
  flight_limit_bytes_ = *median + GetFlightWindowBytes();
}

uint64_t FlowController::GetFlightWindowBytes() const {
  const Duration loop_time = rate_controller_.GetRoundTripTime() + relay_duration_ / 2 +
                             GetFeedbackInterval(members_.size());
  const double size_bytes =
      rate_controller_.GetPeakReceivedRate() * ToSeconds(2 * loop_time + kFlightAllowance);
  return std::max(static_cast<uint64_t>(size_bytes),
                  members_.size() > 1 ? kMinGroupFlightWindowBytes : kMinSingleFlightWindowBytes);
}

bool FlowController::HasRecentArrival(const MemberProgress& member, TimePoint now) const {
  return now - member.arrival_report_time < 10ms + 2 * GetControlInterval();
}

}  // namespace flockfork
