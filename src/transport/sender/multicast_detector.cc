#include "transport/sender/multicast_detector.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr Duration kActiveProbeInterval = 40ms;
constexpr Duration kJoinProbeInterval = 2ms;
// At 5% loss, one of 64 members misses this many in a row once in 10^6 probes.
constexpr uint64_t kMaxMissedProbeCount = 6;
// A switch's storm control passes some datagrams and adds no delay, so neither the probes nor the
// rate controller notice it.
constexpr Duration kMinSampleDuration = 500ms;
constexpr Sequence kMinSampleDatagramCount = 128;
constexpr Duration kFirstSuspensionDuration = 30s;
constexpr int kMaxSuspensionDoublingCount = 8;

}  // namespace

void MulticastDetector::AddMember(Endpoint endpoint) {
  // A late member is presumed to be like the others, so that joining does not change the fan-out.
  members_[endpoint] = {.acknowledged_probe_count = probe_count_, .is_reached = is_multicast_};
  has_new_member_ = true;
}

void MulticastDetector::RemoveMember(Endpoint endpoint) {
  members_.erase(endpoint);
  UpdateFanOut();
}

void MulticastDetector::HandleReport(Endpoint endpoint, uint32_t multicast_datagram_count,
                                     Sequence end_sequence) {
  const auto entry = members_.find(endpoint);
  if (entry == members_.end()) return;
  Member& member = entry->second;
  const bool was_reached = member.is_reached;
  if (multicast_datagram_count > member.datagram_count) {
    member.datagram_count = multicast_datagram_count;
    member.acknowledged_probe_count = probe_count_;
    member.is_reached = true;
  } else if (probe_count_ - member.acknowledged_probe_count > kMaxMissedProbeCount) {
    member.is_reached = false;
  }
  if (member.is_reached != was_reached) UpdateFanOut();
  if (is_multicast_ && members_.size() > 1 && end_sequence > 0) {
    MeasureDelivery(member, {multicast_datagram_count, end_sequence, context_.now});
  } else {
    member.sample.reset();
    member.is_rate_limited = false;
  }
}

void MulticastDetector::MeasureDelivery(Member& member, const Sample& current) {
  if (!member.sample) member.sample = current;
  const Sample start = *member.sample;
  if (current.time < start.time + kMinSampleDuration ||
      current.end_sequence < start.end_sequence + kMinSampleDatagramCount)
    return;
  member.sample = current;
  member.is_rate_limited = current.datagram_count - start.datagram_count <
                           (current.end_sequence - start.end_sequence) / 3 * 2;
  const size_t limited_count = std::ranges::count_if(
      members_, [](const auto& entry) { return entry.second.is_rate_limited; });
  if (4 * limited_count <= 3 * members_.size()) return;
  suspension_end_time_ = context_.now + kFirstSuspensionDuration * (1 << suspension_count_);
  suspension_count_ = std::min(suspension_count_ + 1, kMaxSuspensionDoublingCount);
  UpdateFanOut();
}

void MulticastDetector::RunDueActions(bool is_stream_active, Wakeup& wakeup) {
  if (context_.options.fan_out != FanOut::kAuto || members_.empty()) return;
  const Duration interval = is_stream_active ? kActiveProbeInterval : kHeartbeatInterval;
  if (wakeup.IsDue(periodic_probe_time_ + interval)) {
    periodic_probe_time_ = context_.now;
    wakeup.RequestWakeup(context_.now + interval);
    ++probe_count_;
    if (suspension_count_ > 0) UpdateFanOut();
    SendProbe();
  } else if (has_new_member_ && wakeup.IsDue(probe_time_ + kJoinProbeInterval)) {
    SendProbe();
  }
}

bool MulticastDetector::ReachesOnlySomeMembers() const {
  return !is_multicast_ &&
         std::ranges::any_of(members_, [](const auto& entry) { return entry.second.is_reached; });
}

void MulticastDetector::SendProbe() {
  proto::ControlMessage message;
  message.mutable_multicast_probe();
  context_.SendMessage(kMulticastDestination, message, probe_bytes_);
  probe_time_ = context_.now;
  has_new_member_ = false;
}

void MulticastDetector::UpdateFanOut() {
  if (context_.options.fan_out != FanOut::kAuto || members_.empty()) return;
  const bool is_multicast =
      (suspension_count_ == 0 || context_.now >= suspension_end_time_) &&
      std::ranges::all_of(members_, [](const auto& entry) { return entry.second.is_reached; });
  if (is_multicast != is_multicast_) ++context_.counters.fan_out_changes;
  is_multicast_ = is_multicast;
}

}  // namespace flockfork
