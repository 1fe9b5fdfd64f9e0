#include "cluster/server_roster.h"

#include <spdlog/spdlog.h>

#include "cluster/live_placement.h"
#include "cluster/member_rules.h"
#include "config/daemon_config.h"
#include "store/host_directory.h"

namespace flockfork {
namespace {

// A search delays the coordinator's other duties, so it asks few hosts of each kind, briefly.
constexpr size_t kCandidateLimit = 3;
constexpr Duration kPrepareTimeout = 500ms;
constexpr Duration kMaxSearchInterval = 30s;

}  // namespace

bool HasCompleteCopy(const proto::ForkRecord& record, const proto::HostReference& server) {
  return std::ranges::count(record.complete_server_names(), server.name()) > 0;
}

void ServerRoster::UpdateServers(const ForkState& state, proto::ForkRecord& record) {
  const auto is_live = [&](const proto::HostReference& server) {
    return IsSameHost(server, context_.this_host) ||
           !context_.hosts.IsKnownDown(server, state.record_revision);
  };
  const auto& servers = state.record.memory_servers();
  const bool has_live_copy = std::ranges::any_of(servers, [&](const proto::HostReference& server) {
    return HasCompleteCopy(state.record, server) && is_live(server);
  });

  record.clear_memory_servers();
  record.clear_complete_server_names();
  for (const proto::HostReference& server : servers) {
    const bool is_complete = HasCompleteCopy(state.record, server);
    // A server that holds the only complete copy stays listed, because it may only be paused.
    if (!is_live(server) && (has_live_copy || !is_complete)) continue;
    *record.add_memory_servers() = server;
    if (is_complete) record.add_complete_server_names(server.name());
  }

  if (!context_.config.is_standby_enabled || Clock::now() < next_search_time_ ||
      std::ranges::count_if(record.memory_servers(), is_live) >= 2) {
    return;
  }
  if (const auto standby = RecruitStandby(state, record)) {
    *record.add_memory_servers() = *standby;
    search_interval_ = 0s;
  } else {
    search_interval_ = std::clamp<Duration>(2 * search_interval_, 1s, kMaxSearchInterval);
    next_search_time_ = Clock::now() + search_interval_;
  }
}

std::optional<proto::HostReference> ServerRoster::RecruitStandby(const ForkState& state,
                                                                 const proto::ForkRecord& record) {
  proto::PrepareStandbyRequest request;
  *request.mutable_generation() = image_.spec;
  proto::PageGroup& group = *request.mutable_group() = GetPageGroup(state);

  // A clone's host is second best: its loss would take the standby and a clone together.
  PlacementRequest constraints = MakePlacementRequest(image_, record);
  for (const auto& server : record.memory_servers())
    constraints.excluded_hosts.insert(server.name());
  for (const auto& host : group.receivers()) constraints.last_resort_hosts.insert(host.name());
  const auto placement = PlaceOnLiveHosts(context_, constraints, Clock::now() + 1s);
  if (!placement.ok()) return std::nullopt;

  std::array<size_t, 2> asked_counts{};  // Indexed by is_last_resort.
  for (const Candidate& candidate : placement->candidates) {
    if (asked_counts[candidate.is_last_resort ? 1 : 0]++ >= kCandidateLimit) continue;
    *group.mutable_servers() = record.memory_servers();
    *group.add_servers() = candidate.host;
    absl::Status outcome;
    client_.StartCall(
        candidate.host, &ControlClient::Stub::AsyncPrepareStandby, request,
        Clock::now() + kPrepareTimeout,
        [&](const absl::Status& status, const proto::EmptyReply&) { outcome = status; });
    client_.Drain();
    if (outcome.ok()) return candidate.host;
    spdlog::info("fork_id={} host={} cannot be the standby: {}", record.fork_id(),
                 candidate.host.name(), outcome.ToString());
  }
  return std::nullopt;
}

}  // namespace flockfork
