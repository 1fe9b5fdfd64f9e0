#include "transport/sender/multicast_detector.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr Duration kActiveProbeInterval = 40ms;
constexpr Duration kJoinProbeInterval = 2ms;
// At 5% loss, one of 64 members misses this many in a row once in 10^6 probes.
constexpr uint64_t kMaxMissedProbeCount = 6;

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

void MulticastDetector::HandleReport(Endpoint endpoint, uint32_t multicast_datagram_count) {
  const auto entry = members_.find(endpoint);
  if (entry == members_.end()) return;
  Member& member = entry->second;
  const bool was_reached = member.is_reached;
  if (multicast_datagram_count > member.datagram_count) {
    member = {multicast_datagram_count, probe_count_, /*is_reached=*/true};
  } else if (probe_count_ - member.acknowledged_probe_count > kMaxMissedProbeCount) {
    member.is_reached = false;
  }
  if (member.is_reached != was_reached) UpdateFanOut();
}

void MulticastDetector::RunDueActions(bool is_stream_active, Wakeup& wakeup) {
  if (context_.options.fan_out != FanOut::kAuto || members_.empty()) return;
  const Duration interval = is_stream_active ? kActiveProbeInterval : kHeartbeatInterval;
  if (wakeup.IsDue(periodic_probe_time_ + interval)) {
    periodic_probe_time_ = context_.now;
    wakeup.RequestWakeup(context_.now + interval);
    ++probe_count_;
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
      std::ranges::all_of(members_, [](const auto& entry) { return entry.second.is_reached; });
  if (is_multicast != is_multicast_) ++context_.counters.fan_out_changes;
  is_multicast_ = is_multicast;
}

}  // namespace flockfork
