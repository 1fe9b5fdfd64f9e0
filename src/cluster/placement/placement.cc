#include "cluster/placement/placement.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <bit>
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

uint64_t GetResidentBytes(const proto::HostRecord& record, uint64_t affinity_key) {
  for (const auto& index : record.images().warm_indexes()) {
    if (index.affinity_key() == affinity_key) return index.resident_bytes();
  }
  return 0;
}

Warmth GetWarmth(bool is_warm, bool is_recent) {
  if (is_warm) return is_recent ? Warmth::kSameParent : Warmth::kSameIndex;
  return is_recent ? Warmth::kUnreported : Warmth::kCold;
}

}  // namespace

bool Candidate::IsPreferredTo(const Candidate& other) const {
  return std::tie(is_last_resort, clone_count, warmth, affinity_rank) <
         std::tie(other.is_last_resort, other.clone_count, other.warmth, other.affinity_rank);
}

// Parents that load one index with one program agree in name and, to within 1/16, in size.
uint64_t ComputeAffinityKey(uid_t uid, const GuestSummary& guest) {
  const int ignored_bit_count = std::max<int>(std::bit_width(guest.memory_bytes) - 5, 26);
  return HashStably(absl::StrCat(uid, "/", guest.name, "/", ignored_bit_count, "/",
                                 guest.memory_bytes >> ignored_bit_count));
}

absl::flat_hash_set<std::string> FindWarmHosts(std::span<const proto::HostRecord> live_hosts,
                                               uint64_t affinity_key, uint64_t min_bytes) {
  for (const proto::HostRecord& record : live_hosts) {
    min_bytes = std::max(min_bytes, GetResidentBytes(record, affinity_key) / 2);
  }
  absl::flat_hash_set<std::string> names;
  for (const proto::HostRecord& record : live_hosts) {
    if (GetResidentBytes(record, affinity_key) >= min_bytes) names.insert(record.host().name());
  }
  return names;
}

Placement RankHosts(std::span<const proto::HostRecord> live_hosts,
                    const absl::flat_hash_map<std::string, uint32_t>& clone_counts,
                    const PlacementRequest& request) {
  Placement placement;
  // A smaller image is mostly startup pages, whose amount on a host depends on timing.
  constexpr uint64_t kMinWarmBytes = uint64_t{8} << 20;
  const auto warm_hosts = FindWarmHosts(live_hosts, request.affinity_key, kMinWarmBytes);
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
        .warmth = GetWarmth(warm_hosts.contains(name),
                            request.recent_hosts.contains(record.host().incarnation())),
        // Rendezvous hashing: a change of the pool moves only the affected hosts in the order.
        .affinity_rank = HashStably(absl::StrCat(request.affinity_key, "/", name)),
    });
  }
  std::ranges::sort(placement.candidates, &Candidate::IsPreferredTo);
  if (request.is_for_standby) {
    std::ranges::stable_sort(placement.candidates, {}, [](const Candidate& candidate) {
      return std::pair(candidate.is_last_resort, candidate.warmth);
    });
  }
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
