#include "transport/sender/helper_assignment.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <tuple>

#include "transport/sender/warm_majority.h"

namespace flockfork {
namespace {

constexpr size_t kMaxHelperCount = 8;
// A helper whose path is degraded for less than this may only have filled its own uplink.
constexpr Duration kMaxHelperDegradation = 500ms;

}  // namespace

HelperAssignment::HelperAssignment(const PeerContext& context, HostStateMap& hosts,
                                   const FlowController::MemberMap& members, GroupState group)
    : context_(context), hosts_(hosts), members_(members), group_(group) {
  for (auto& [endpoint, host] : hosts_) host.assigned_count = host.helped_count = 0;
  for (auto& [endpoint, host] : hosts_) {
    if (!host.IsAlive(context_.now)) continue;
    const size_t earlier_count = host.helpers.size();
    std::erase_if(host.helpers, [&](Endpoint helper) { return !CanHelp(helper); });
    host.helpers.resize(std::min(host.helpers.size(), GetHelperCount(host)));
    host.is_announcement_due |= host.helpers.size() < earlier_count;
    for (const Endpoint helper : host.helpers) CountAssignment(host, helper);
  }
}

void HelperAssignment::AddHelpers(Endpoint endpoint) {
  HostState& host = hosts_.at(endpoint);
  while (host.helpers.size() < GetHelperCount(host)) {
    const std::optional<Endpoint> helper = SelectHelper(endpoint);
    if (!helper) return;
    host.helpers.push_back(*helper);
    host.is_announcement_due = true;
    CountAssignment(host, *helper);
  }
}

bool HelperAssignment::CanHelp(Endpoint candidate) const {
  if (candidate == context_.GetEndpoint()) {
    return !group_.is_stream_busy && group_.warm_page_count == 0;
  }
  if (!members_.contains(candidate)) return false;
  const HostState& host = hosts_.at(candidate);
  return !host.path.IsDegraded(context_.now + kMaxHelperDegradation) &&
         (group_.warm_page_count == 0 ||
          IsInWarmMajority(host.status.reusable_page_count(), group_.warm_page_count));
}

// The stream of a cold group needs all uplinks but one, and one helper fills a degraded link.
size_t HelperAssignment::GetHelperCount(const HostState& host) const {
  const bool are_uplinks_free = !group_.is_stream_busy || group_.warm_page_count > 0;
  const bool is_slow = host.rejoin_policy.HasFailed() && host.path.IsDegraded(context_.now);
  return host.status.is_catching_up() && are_uplinks_free && !is_slow ? kMaxHelperCount : 1;
}

// Prefers members that have the most pages, then idle ones, then standbys, which outlive the other
// receivers. The server is added if the members are too few for the hosts that catch up.
std::optional<Endpoint> HelperAssignment::SelectHelper(Endpoint endpoint) const {
  const std::vector<Endpoint>& helpers = hosts_.at(endpoint).helpers;
  const auto is_available = [&](Endpoint candidate) {
    return candidate != endpoint && CanHelp(candidate) &&
           !absl::c_linear_search(helpers, candidate);
  };
  std::optional<std::tuple<bool, bool, uint32_t, bool, Endpoint>> best;
  for (const auto& [candidate, member] : members_) {
    const HostState& host = hosts_.at(candidate);
    // In a large group every member may have missed a different part.
    const bool is_useful =
        !host.status.is_catching_up() || helpers.empty() || members_.size() > kMaxHelperCount;
    if (!is_available(candidate) || !is_useful) continue;
    const std::tuple rank(host.status.is_catching_up(), member.is_degraded, host.assigned_count,
                          !absl::c_linear_search(context_.config.group.servers, candidate),
                          candidate);
    if (!best || rank < *best) best = rank;
  }
  if (best) return std::get<Endpoint>(*best);
  const auto is_shared = [&](Endpoint helper) { return hosts_.at(helper).helped_count > 1; };
  if (!helpers.empty() && is_available(context_.GetEndpoint()) &&
      std::ranges::all_of(helpers, is_shared)) {
    return context_.GetEndpoint();
  }
  return std::nullopt;
}

void HelperAssignment::CountAssignment(const HostState& host, Endpoint helper) {
  if (helper == context_.GetEndpoint()) return;
  HostState& state = hosts_.at(helper);
  ++state.assigned_count;
  state.helped_count += host.status.is_catching_up() ? 1 : 0;
}

}  // namespace flockfork
