#include "cluster/placement/placement.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/status.h"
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

CacheAffinity GetCacheAffinity(bool is_warm, bool is_recent) {
  if (is_warm) return is_recent ? CacheAffinity::kSameParent : CacheAffinity::kSameIndex;
  return is_recent ? CacheAffinity::kUnreported : CacheAffinity::kCold;
}

absl::Status CheckHostIsUsable(const proto::HostRecord& record, const PlacementRequest& request,
                               const absl::Status& platform_verdict) {
  if (record.is_draining()) return absl::UnavailableError("draining");
  // Such a release computes another vdso_digest for the same kernel.
  if (proto::Platform platform; !record.has_max_clone_count() &&
                                platform.ParseFromString(record.platform()) &&
                                platform.vdso_digest() != request.platform.vdso_digest()) {
    return absl::FailedPreconditionError(
        "its flockforkd is older than 0.4; install the same release on all hosts, and restart it");
  }
  FF_RETURN_IF_ERROR(platform_verdict);
  return CheckCapacity(GetHostCapacity(record), /*current=*/{},
                       ComputeForkResources(request.demand, request.is_for_standby ? 0 : 1));
}

void DescribeLoad(const Resources& capacity, const HostUsage& usage,
                  const PlacementRequest& request, Candidate& candidate) {
  const Resources total = usage.GetTotal();
  candidate.clone_count = total.clone_count;
  if (request.is_for_standby) {
    candidate.is_full = capacity.clone_count == 0;  // Such a host keeps no idle image by default.
    return;
  }
  candidate.is_full = !CanHoldClone(capacity, usage, request.demand);
  if (request.demand.core_count == 0) return;
  candidate.clone_count = UINT32_MAX;
  candidate.free_core_count = capacity.core_count - std::min(capacity.core_count, total.core_count);
}

}  // namespace

bool Candidate::IsPreferredTo(const Candidate& other) const {
  const auto get_rank = [](const Candidate& candidate) {
    return std::tie(candidate.is_last_resort, candidate.is_full, candidate.clone_count,
                    candidate.cache_affinity, candidate.free_core_count, candidate.affinity_rank);
  };
  return get_rank(*this) < get_rank(other);
}

// Parents that load one index with one program agree in name and, to within 1/16, in size.
uint64_t ComputeAffinityKey(uid_t uid, const GuestSummary& guest) {
  const int ignored_bit_count = std::max<int>(std::bit_width(guest.memory_bytes) - 5, 26);
  return HashStably(absl::StrCat(uid, "/", guest.name, "/", guest.index_id, "/", ignored_bit_count,
                                 "/", guest.memory_bytes >> ignored_bit_count));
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

Placement RankHosts(std::span<const proto::HostRecord> live_hosts, const PoolUsage& usage,
                    const PlacementRequest& request) {
  Placement placement;
  // A smaller image is mostly startup pages, whose amount on a host depends on timing.
  constexpr uint64_t kMinWarmBytes = uint64_t{8} << 20;
  const auto warm_hosts = FindWarmHosts(live_hosts, request.affinity_key, kMinWarmBytes);
  absl::flat_hash_map<absl::string_view, absl::Status> verdicts;  // A pool has few platforms.
  for (const proto::HostRecord& record : live_hosts) {
    const std::string& name = record.host().name();
    if (request.excluded_hosts.contains(name)) continue;
    if (!IsHostAllowed(request.allowed_hosts, name)) {
      placement.refusals[name] = "outside the clone hosts or the Slurm allocation";
      continue;
    }
    const auto [verdict, is_new] = verdicts.try_emplace(record.platform());
    if (is_new) verdict->second = CheckPlatform(record.platform(), request.platform);
    if (const absl::Status status = CheckHostIsUsable(record, request, verdict->second);
        !status.ok()) {
      placement.refusals[name] = std::string(status.message());
      continue;
    }
    placement.candidates.push_back({
        .host = record.host(),
        .is_last_resort = request.last_resort_hosts.contains(name),
        .cache_affinity = GetCacheAffinity(
            warm_hosts.contains(name), request.recent_hosts.contains(record.host().incarnation())),
        // Rendezvous hashing: a change of the pool moves only the affected hosts in the order.
        .affinity_rank = HashStably(absl::StrCat(request.affinity_key, "/", name)),
    });
    DescribeLoad(GetHostCapacity(record), GetHostUsage(usage, name), request,
                 placement.candidates.back());
  }
  std::ranges::sort(placement.candidates, &Candidate::IsPreferredTo);
  if (request.is_for_standby) {
    std::ranges::stable_sort(placement.candidates, {}, [](const Candidate& candidate) {
      return std::pair(candidate.is_last_resort, candidate.cache_affinity);
    });
  }
  return placement;
}

absl::Status InheritCloneHosts(const proto::CloneRequirements& enclosing,
                               proto::CloneRequirements& requirements) {
  if (enclosing.host_names().empty()) return absl::OkStatus();
  const HostNameSet stated_names = ExpandHostPatterns(requirements.host_names());
  HostNameSet names = ExpandHostPatterns(enclosing.host_names());
  std::erase_if(names, [&](const std::string& name) { return !IsHostAllowed(stated_names, name); });
  requirements.clear_host_names();
  for (const std::string& pattern : CompressHostNames(names)) requirements.add_host_names(pattern);
  if (!requirements.host_names().empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "clone_hosts has none of the enclosing fork's clone hosts, such as %s; name one of those",
      enclosing.host_names(0)));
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
