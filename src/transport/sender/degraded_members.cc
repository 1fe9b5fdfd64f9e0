#include "transport/sender/degraded_members.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "transport/congestion/median.h"

namespace flockfork {
namespace {

// A healthy member's round trip can exceed the others' by this, plus a burst of repairs.
constexpr Duration kMinRoundTripTolerance = 20ms;
constexpr size_t kToleratedBurstBytes = 256 << 10;
constexpr size_t kToleratedRepairBytes = 1 << 20;
constexpr Duration kSilenceTolerance = 100ms;
// One bad relay costs a large group little, but many outdated verdicts overload the other relays.
constexpr Duration kMaxLargeGroupBackoff = 5s;

// Removed hosts count too, since the only member may be the one with the degraded path.
PathQuality FindMedianQuality(const HostStateMap& hosts, const FlowController& flow_controller,
                              TimePoint now) {
  std::vector<PathQuality> qualities;
  for (const auto& [endpoint, host] : hosts) {
    if (host.IsAlive(now) || flow_controller.GetMembers().contains(endpoint)) {
      qualities.push_back(host.path.GetQuality());
    }
  }
  const auto find_median = [&](auto PathQuality::*field) {
    return FindMedian(qualities, [&](const auto& quality) { return quality.*field; });
  };
  return {find_median(&PathQuality::round_trip_time),
          find_median(&PathQuality::status_loss_fraction),
          find_median(&PathQuality::relay_loss_fraction)};
}

void ComparePaths(HostStateMap& hosts, FlowController& flow_controller, bool is_multicast,
                  TimePoint now) {
  const auto& members = flow_controller.GetMembers();
  const PathQuality median = FindMedianQuality(hosts, flow_controller, now);
  const Duration tolerance =
      kMinRoundTripTolerance +
      GetTransmissionTime(kToleratedBurstBytes, flow_controller.GetSharedLinkRate());
  // Among few relays, a slow one delays much of the stream, whose rate then falls until the queue
  // is short. One wrong verdict costs little, because one relay is spare.
  const bool is_short_queue_a_symptom =
      members.size() <= kMaxSmallGroupSize && !is_multicast &&
      std::ranges::none_of(members, [](const auto& entry) { return entry.second.is_degraded; });
  const Duration delay_target = flow_controller.GetRateController().GetDelayTarget();
  for (auto& [endpoint, host] : hosts) {
    const bool is_only_a_relay = members.contains(endpoint) && host.helped_count == 0;
    host.path.CompareWithMedian(
        median, is_short_queue_a_symptom && is_only_a_relay ? delay_target : tolerance, now);
    if (hosts.size() > kMaxSmallGroupSize) host.path.LimitBackoff(kMaxLargeGroupBackoff);
  }
}

}  // namespace

void SelectDegradedMembers(HostStateMap& hosts, FlowController& flow_controller, bool is_multicast,
                           TimePoint now) {
  const auto& members = flow_controller.GetMembers();
  if (members.empty()) return;
  ComparePaths(hosts, flow_controller, is_multicast, now);
  const Duration median_silence = FindMedian(
      members, [&](const auto& entry) { return flow_controller.GetSilence(entry.second, now); });
  const Duration max_silence =
      2 * median_silence + GetFeedbackInterval(members.size()) + kSilenceTolerance;
  const uint64_t tolerated_repair_bytes =
      2 * flow_controller.FindMedianRepairBytes() + kToleratedRepairBytes;

  std::vector<std::pair<double, Endpoint>> severities;
  for (const auto& [endpoint, member] : members) {
    PathMonitor& path = hosts.at(endpoint).path;
    const Duration silence = flow_controller.GetSilence(member, now);
    // Lag alone is no symptom, because its cause can be another member that is a relay.
    const bool is_behind = silence > max_silence || (member.is_degraded && member.is_lagging);
    // With relays, a member's losses can also be another member's fault.
    const bool is_lossy =
        is_multicast && member.repair_bytes > tolerated_repair_bytes + member.unique_bytes / 2;
    if (is_behind || is_lossy) path.MarkDegraded(now);
    if (path.IsDegraded(now)) {
      severities.emplace_back(path.GetSeverity() + (is_behind ? 1 : 0), endpoint);
    }
    flow_controller.SetDegraded(endpoint, false);
  }
  std::ranges::sort(severities, std::greater());
  severities.resize(std::min(severities.size(), members.size() / 2));
  for (const auto& [severity, endpoint] : severities) flow_controller.SetDegraded(endpoint, true);
}

}  // namespace flockfork
