#include "transport/sender/relay_selector.h"

#include <algorithm>
#include <tuple>

namespace flockfork {
namespace {

// Three failures in quick succession suspend a relay; random loss on the first hop does not.
constexpr double kFailureWeight = 0.3;
constexpr double kFailureDecay = 0.85;
constexpr double kMaxFailureRate = 0.7;
constexpr Duration kSuspensionDuration = 1s;
constexpr Duration kOverloadPenalty = 100ms;
// N members need N - 1 uplinks. The relays keep this part of the spare one, and helpers get the
// rest.
constexpr double kReservedUplinkCount = 0.3;
constexpr Duration kHelperPenalty = 10ms;
constexpr Duration kMinSilenceTimeout = 20ms;
// A member whose sink falls behind is short of CPU, which forwarding would take from it.
constexpr size_t kMaxSinkBacklogBytes = 6 << 20;
constexpr size_t kMaxForwardBacklogFrameCount = 3;

}  // namespace

Endpoint RelaySelector::SelectRelay(size_t size_bytes, std::optional<Endpoint> urgent_receiver) {
  const TimePoint now = context_.now;
  const bool is_direct = urgent_receiver && CanForward(*urgent_receiver) &&
                         relays_[*urgent_receiver].urgent_idle_time <= now;
  const Endpoint endpoint = is_direct ? *urgent_receiver : FindLeastLoadedMember();
  const Duration forward_time = AssignBytes(endpoint, size_bytes);
  Relay& relay = relays_[endpoint];
  if (urgent_receiver)
    relay.urgent_idle_time = std::max(relay.urgent_idle_time, now) + forward_time;
  relay.failure_rate *= kFailureDecay;
  return endpoint;
}

Endpoint RelaySelector::SelectRepairRelay(size_t size_bytes, Endpoint requester) {
  const Duration max_backlog = GetTransmissionTime(
      kMaxBatchBytes * 3 / 2 * membership_.GetMemberList().size(), flow_controller_.GetRate());
  const bool is_direct =
      CanForward(requester) &&
      relays_[requester].idle_time <= std::max(context_.now, virtual_time_) + max_backlog;
  const Endpoint endpoint = is_direct ? requester : FindLeastLoadedMember();
  AssignBytes(endpoint, size_bytes);
  return endpoint;
}

bool RelaySelector::CanForward(Endpoint endpoint) const {
  const auto member = flow_controller_.GetMembers().find(endpoint);
  return member != flow_controller_.GetMembers().end() && !member->second.is_degraded;
}

Duration RelaySelector::AssignBytes(Endpoint endpoint, size_t size_bytes) {
  const double copy_count =
      static_cast<double>(membership_.GetMemberList().size() - 1) + kReservedUplinkCount;
  const Duration forward_time =
      GetTransmissionTime(size_bytes, flow_controller_.GetRate() / copy_count);
  TimePoint& idle_time = relays_[endpoint].idle_time;
  idle_time = std::max({idle_time, context_.now, virtual_time_}) + forward_time;
  return forward_time;
}

void RelaySelector::RecordFailure(Endpoint relay, Sequence first_sequence) {
  Relay& state = relays_[relay];
  if (std::exchange(state.last_failed_sequence, first_sequence) == first_sequence) return;
  state.failure_rate += kFailureWeight;
  if (state.failure_rate > kMaxFailureRate) {
    state.suspension_end_time = context_.now + kSuspensionDuration;
  }
}

Endpoint RelaySelector::FindLeastLoadedMember() {
  const size_t max_backlog_bytes =
      kMaxForwardBacklogFrameCount * kMaxBatchBytes * membership_.GetMemberList().size();
  const auto is_suspended = [&](Endpoint member) {
    return context_.now < relays_[member].suspension_end_time;
  };
  // Many relays lose frames at once only to congestion, and the others could not carry their share.
  const std::vector<Endpoint>& member_list = membership_.GetMemberList();
  const bool do_suspensions_apply = std::ranges::count_if(member_list, is_suspended) <=
                                    std::max<int64_t>(1, std::ssize(member_list) / 4);
  std::optional<std::tuple<bool, bool, TimePoint, Endpoint>> best;
  for (const auto& [endpoint, progress] : flow_controller_.GetMembers()) {
    TimePoint idle_time = relays_[endpoint].idle_time;
    const HostState& host = membership_.GetHost(endpoint);
    const bool is_failing =
        progress.is_degraded || (do_suspensions_apply && is_suspended(endpoint));
    const bool is_overloaded = progress.lagging_duration > 100ms ||
                               progress.backlog_bytes > kMaxSinkBacklogBytes ||
                               host.status.forward_backlog_bytes() > max_backlog_bytes;
    // A penalty, and not an exclusion, because the remaining members cannot take any load.
    if (is_overloaded || host.helped_count > 0) {
      idle_time =
          std::max(idle_time, context_.now) + (is_overloaded ? kOverloadPenalty : kHelperPenalty);
    }
    const std::tuple rank(IsUnresponsive(endpoint, progress), is_failing, idle_time, endpoint);
    if (!best || rank < *best) best = rank;
  }
  const Endpoint endpoint = std::get<Endpoint>(best.value());
  virtual_time_ = std::max(virtual_time_, relays_[endpoint].idle_time);
  return endpoint;
}

bool RelaySelector::IsUnresponsive(Endpoint endpoint, const MemberProgress& progress) const {
  return flow_controller_.GetSilence(progress, context_.now) >
             kMinSilenceTimeout + 2 * flow_controller_.GetControlInterval() ||
         membership_.GetHost(endpoint).status_time < context_.now - 3 * kHeartbeatInterval;
}

}  // namespace flockfork
