#include "cluster/placement/placement.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <tuple>

#include "process/platform.h"

namespace flockfork {
namespace {

absl::Status CheckPlatform(const std::string& serialized_platform,
                           const proto::Platform& required) {
  proto::Platform platform;
  if (!platform.ParseFromString(serialized_platform)) {
    return absl::FailedPreconditionError("unreadable platform record");
  }
  return CheckPlatformCompatible(required, platform);
}

}  // namespace

bool Candidate::IsPreferredTo(const Candidate& other) const {
  return std::tie(is_last_resort, clone_count, affinity_rank) <
         std::tie(other.is_last_resort, other.clone_count, other.affinity_rank);
}

Placement RankHosts(std::span<const proto::HostRecord> live_hosts,
                    const absl::flat_hash_map<std::string, uint32_t>& clone_counts,
                    const PlacementRequest& request) {
  Placement placement;
  absl::flat_hash_map<absl::string_view, absl::Status> verdicts;  // A pool has few platforms.
  for (const proto::HostRecord& record : live_hosts) {
    const std::string& name = record.host().name();
    if (request.excluded_hosts.contains(name)) continue;
    const auto [verdict, is_new] = verdicts.try_emplace(record.platform());
    if (is_new) verdict->second = CheckPlatform(record.platform(), request.platform);
    if (record.is_draining() || !verdict->second.ok()) {
      placement.refusals[name] =
          record.is_draining() ? "draining" : std::string(verdict->second.message());
      continue;
    }
    const auto load = clone_counts.find(name);
    placement.candidates.push_back({
        .host = record.host(),
        .is_last_resort = request.last_resort_hosts.contains(name),
        .clone_count = load == clone_counts.end() ? 0 : load->second,
        // Rendezvous hashing: a change of the pool moves only the affected hosts in the order.
        .affinity_rank = HashStably(absl::StrCat(request.affinity_key, "/", name)),
    });
  }
  std::ranges::sort(placement.candidates, &Candidate::IsPreferredTo);
  return placement;
}

std::string SummarizeRefusals(const HostRefusals& refusals) {
  // Reasons of one kind differ only after their first colon.
  std::map<std::string, std::vector<const HostRefusals::value_type*>> groups;
  for (const auto& refusal : refusals) {
    groups[refusal.second.substr(0, refusal.second.find(':'))].push_back(&refusal);
  }
  std::string summary;
  for (const auto& [kind, group] : groups) {
    const auto& [host_name, reason] = *group.front();
    const std::string others =
        group.size() > 1 ? absl::StrCat(" and ", group.size() - 1, " more") : "";
    absl::StrAppend(&summary, "; ", host_name, others, ": ", reason);
  }
  return summary;
}

uint64_t HashStably(const std::string& text) { return std::hash<std::string>()(text); }

}  // namespace flockfork
