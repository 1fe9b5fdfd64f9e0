#include "cluster/coordinator/server_roster.h"

#include <spdlog/spdlog.h>

#include "cluster/member/member_rules.h"
#include "cluster/placement/live_placement.h"
#include "config/daemon_config.h"
#include "store/host_directory.h"

namespace flockfork {
namespace {

// A search asks this many hosts without a clone of the fork, and as many with one.
constexpr size_t kCandidateLimit = 3;
constexpr Duration kPrepareTimeout = 2s;
// A healthy host answers within this time, and is then listed in the same step.
constexpr Duration kAnswerWait = 50ms;
constexpr Duration kMaxSearchInterval = 30s;

}  // namespace

bool IsListedServer(const proto::ForkRecord& record, const proto::HostReference& host) {
  return std::ranges::any_of(record.memory_servers(),
                             [&](const auto& server) { return IsSameHost(server, host); });
}

bool HasCompleteCopy(const proto::ForkRecord& record, const proto::HostReference& server) {
  return std::ranges::count(record.complete_server_names(), server.name()) > 0;
}

void ServerRoster::UpdateServers(const ForkState& state, proto::ForkRecord& record) {
  RemoveLostServers(state, record);
  const auto is_live = [&](const proto::HostReference& server) { return IsLive(server, state); };
  if (!context_.config.is_standby_enabled || record.is_standby_disabled() ||
      std::ranges::count_if(record.memory_servers(), is_live) >= 2) {
    client_.CancelCalls();
    is_call_pending_ = false;
    candidates_.clear();
    return;
  }
  client_.Poll(Clock::now());
  const auto can_ask = [this] { return !prepared_standby_ && !is_call_pending_; };
  if (can_ask() && candidates_.empty() && Clock::now() >= next_search_time_) {
    StartSearch(state, record);
  }
  while (can_ask() && !candidates_.empty()) {
    AskNextCandidate(state, record);
    client_.Poll(Clock::now() + kAnswerWait);
  }
  if (!prepared_standby_) return;
  *record.add_memory_servers() = *prepared_standby_;
  prepared_standby_.reset();
  candidates_.clear();
  search_interval_ = {};
  next_search_time_ = {};
}

bool ServerRoster::IsLive(const proto::HostReference& server, const ForkState& state) const {
  return IsSameHost(server, context_.this_host) ||
         !context_.hosts.IsKnownDown(server, state.record_revision);
}

void ServerRoster::RemoveLostServers(const ForkState& state, proto::ForkRecord& record) const {
  const auto& servers = state.record.memory_servers();
  const bool has_live_copy = std::ranges::any_of(servers, [&](const proto::HostReference& server) {
    return HasCompleteCopy(state.record, server) && IsLive(server, state);
  });
  record.clear_memory_servers();
  record.clear_complete_server_names();
  for (const proto::HostReference& server : servers) {
    const bool is_complete = HasCompleteCopy(state.record, server);
    // A server that holds the only complete copy stays listed, because it may only be paused.
    if (!IsLive(server, state) && (has_live_copy || !is_complete)) continue;
    *record.add_memory_servers() = server;
    if (is_complete) record.add_complete_server_names(server.name());
  }
}

void ServerRoster::StartSearch(const ForkState& state, const proto::ForkRecord& record) {
  search_interval_ = std::clamp<Duration>(2 * search_interval_, 1s, kMaxSearchInterval);
  next_search_time_ = Clock::now() + search_interval_;

  PlacementRequest constraints = MakePlacementRequest(image_, record);
  for (const auto& server : record.memory_servers())
    constraints.excluded_hosts.insert(server.name());
  // A clone's host is second best: its loss would take the standby and a clone together.
  const proto::PageGroup group = GetPageGroup(state);
  for (const auto& host : group.receivers()) constraints.last_resort_hosts.insert(host.name());
  const auto placement = PlaceOnLiveHosts(context_, constraints, Clock::now() + 1s);
  if (!placement.ok()) return;

  std::array<size_t, 2> listed_counts{};  // Indexed by is_last_resort.
  for (const Candidate& candidate : placement->candidates) {
    if (listed_counts[candidate.is_last_resort ? 1 : 0]++ < kCandidateLimit) {
      candidates_.push_back(candidate.host);
    }
  }
}

void ServerRoster::AskNextCandidate(const ForkState& state, const proto::ForkRecord& record) {
  const proto::HostReference host = std::move(candidates_.front());
  candidates_.pop_front();
  proto::PrepareStandbyRequest request;
  *request.mutable_generation() = image_.spec;
  proto::PageGroup& group = *request.mutable_group() = GetPageGroup(state);
  *group.mutable_servers() = record.memory_servers();
  *group.add_servers() = host;
  is_call_pending_ = true;
  client_.StartCall(host, &ControlClient::Stub::AsyncPrepareStandby, request,
                    Clock::now() + kPrepareTimeout,
                    [this, host, fork_id = record.fork_id()](const absl::Status& status,
                                                             const proto::EmptyReply&) {
                      is_call_pending_ = false;
                      if (status.ok()) {
                        prepared_standby_ = host;
                      } else {
                        spdlog::info("fork_id={} host={} cannot be the standby: {}", fork_id,
                                     host.name(), status.ToString());
                      }
                    });
}

}  // namespace flockfork
