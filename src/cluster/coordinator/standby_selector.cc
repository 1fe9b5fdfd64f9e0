#include "cluster/coordinator/standby_selector.h"

#include <algorithm>
#include <array>

#include "base/status.h"
#include "cluster/fork_image.h"
#include "cluster/member/memory_servers.h"

namespace flockfork {
namespace {

// A search asks this many hosts without a clone of the fork, and as many with one.
constexpr size_t kCandidateLimit = 3;
constexpr Duration kPrepareTimeout = 2s;
// A prepared host waits 5 s to be listed, of which the write can take 3 s.
constexpr Duration kListingTimeout = 2s;
constexpr Duration kMaxSearchInterval = 30s;

}  // namespace

void StandbySelector::UpdateServerList(const ForkState& state, proto::ForkRecord& record,
                                       TimePoint now) {
  RemoveLostServers(state, record);
  if (!preparation_ || !preparation_->listing_deadline) return;
  if (NeedsStandby(state, record) && !IsListedServer(state.record, preparation_->host) &&
      now < *preparation_->listing_deadline) {
    *record.add_memory_servers() = preparation_->host;
  } else {
    preparation_.reset();
  }
}

void StandbySelector::ContinueSearch(const ForkState& state, const proto::ForkRecord& record,
                                     TimePoint now) {
  if (is_ranking_ || preparation_) return;
  if (!NeedsStandby(state, record)) {
    candidates_.clear();
  } else if (!candidates_.empty()) {
    PrepareNextCandidate(state, record, now);
  } else if (now >= next_search_time_) {
    RankCandidates(state, record, now);
  }
}

bool StandbySelector::IsPreparingThisHost(const ForkState& state, TimePoint now) const {
  return preparation_ && IsSameHost(preparation_->host, options_.this_host) &&
         now < preparation_->listing_deadline.value_or(TimePoint::max()) &&
         !IsListedServer(state.record, options_.this_host);
}

HostStatus StandbySelector::GetServerStatus(const proto::HostReference& server,
                                            const ForkState& state) const {
  if (IsSameHost(server, options_.this_host)) return HostStatus::kUp;
  return io_.GetHostStatus(server, state.record_revision);
}

void StandbySelector::RemoveLostServers(const ForkState& state, proto::ForkRecord& record) const {
  const auto& servers = state.record.memory_servers();
  const bool has_live_copy = std::ranges::any_of(servers, [&](const proto::HostReference& server) {
    return HasCompleteCopy(state.record, server) &&
           GetServerStatus(server, state) == HostStatus::kUp;
  });
  record.clear_memory_servers();
  record.clear_complete_server_names();
  for (const proto::HostReference& server : servers) {
    const bool is_complete = HasCompleteCopy(state.record, server);
    const HostStatus status = GetServerStatus(server, state);
    // A server that holds the only complete copy stays listed while it may only be paused.
    if (status == HostStatus::kUp || (is_complete && !has_live_copy && !HasDaemonExited(status))) {
      *record.add_memory_servers() = server;
      if (is_complete) record.add_complete_server_names(server.name());
    } else if (is_complete) {
      record.set_source_loss_reason(absl::StrFormat("the last memory server was %s, and %s",
                                                    server.name(), DescribeHostStatus(status)));
    }
  }
  // Only the first live host serves, and a host that serves stops filling its copy.
  auto& listed_servers = *record.mutable_memory_servers();
  std::stable_partition(listed_servers.begin(), listed_servers.end(), [&](const auto& server) {
    return HasCompleteCopy(state.record, server) || IsSameHost(server, record.parent_host());
  });
  // Also after a loss, if a standby has completed its copy from the clones' hosts.
  if (!record.complete_server_names().empty()) record.clear_source_loss_reason();
}

bool StandbySelector::NeedsStandby(const ForkState& state, const proto::ForkRecord& record) const {
  const auto is_up = [&](const proto::HostReference& server) {
    const bool has_only_files =
        IsSameHost(server, record.parent_host()) && !HasCompleteCopy(record, server);
    return !has_only_files && GetServerStatus(server, state) == HostStatus::kUp;
  };
  return options_.is_standby_enabled && !record.is_standby_disabled() &&
         std::ranges::count_if(record.memory_servers(), is_up) < 2;
}

void StandbySelector::RankCandidates(const ForkState& state, const proto::ForkRecord& record,
                                     TimePoint now) {
  search_interval_ = std::clamp<Duration>(2 * search_interval_, 1s, kMaxSearchInterval);
  next_search_time_ = now + search_interval_;

  PlacementRequest request = options_.placement;
  request.is_for_standby = true;
  for (const auto& server : record.memory_servers()) request.excluded_hosts.insert(server.name());
  // A clone's host is second best: its loss would take the standby and a clone together.
  const proto::PageGroup group = GetPageGroup(state);
  for (const auto& host : group.receivers()) request.last_resort_hosts.insert(host.name());

  is_ranking_ = true;
  const auto on_finish = [this](const absl::StatusOr<Placement>& placement, TimePoint) {
    is_ranking_ = false;
    if (!placement.ok()) return;
    std::array<size_t, 2> listed_counts{};  // Indexed by is_last_resort.
    for (const Candidate& candidate : placement->candidates) {
      if (listed_counts[candidate.is_last_resort ? 1 : 0]++ < kCandidateLimit) {
        candidates_.push_back(candidate.host);
      }
    }
  };
  io_.RankLiveHosts(std::move(request), on_finish);
}

void StandbySelector::PrepareNextCandidate(const ForkState& state, const proto::ForkRecord& record,
                                           TimePoint now) {
  preparation_ = {std::move(candidates_.front())};
  candidates_.pop_front();
  proto::PageGroup group = GetPageGroup(state);
  *group.mutable_servers() = record.memory_servers();
  *group.add_servers() = preparation_->host;
  const auto on_finish = [this](const absl::Status& status, TimePoint finish_time) {
    if (!status.ok()) {
      preparation_.reset();
      return;
    }
    preparation_->listing_deadline = finish_time + kListingTimeout;
    candidates_.clear();
    search_interval_ = {};
    next_search_time_ = {};
  };
  io_.PrepareStandby(preparation_->host, std::move(group), now + kPrepareTimeout, on_finish);
}

}  // namespace flockfork
