#include "deployment/corruption_check.h"

#include <map>
#include <thread>

#include "base/time.h"

namespace flockfork {
namespace {

constexpr Duration kCheckInterval = 10s;
constexpr Duration kRetryInterval = 250ms;
// A compaction in progress can cause a single mismatch.
constexpr int kMinMismatchCount = 3;

// `revision` 0 selects the member's newest.
absl::StatusOr<nlohmann::json> FetchHash(const EtcdCluster& cluster, const EtcdMember& member,
                                         int64_t revision) {
  FF_ASSIGN_OR_RETURN(const nlohmann::json rows,
                      cluster.RunEtcdctl(member.GetClientUrl(),
                                         {"endpoint", "hashkv", absl::StrCat("--rev=", revision)}));
  return rows.at(0).at("HashKV");
}

// Returns DataLoss for a mismatch, and another error if no majority has a comparable hash.
absl::Status CompareHashes(const EtcdCluster& cluster) {
  FF_ASSIGN_OR_RETURN(const nlohmann::json own, FetchHash(cluster, cluster.GetSelf(), 0));
  const uint32_t own_hash = own.value("hash", 0U);
  std::map<uint32_t, size_t> member_counts = {{own_hash, 1}};
  for (const EtcdMember& member : cluster.members) {
    if (&member == &cluster.GetSelf()) continue;
    const auto other = FetchHash(cluster, member, own.at("header").at("revision"));
    if (!other.ok() || other->value("compact_revision", 0L) != own.value("compact_revision", 0L)) {
      continue;
    }
    const uint32_t hash = other->value("hash", 0U);
    if (++member_counts[hash] <= cluster.members.size() / 2) continue;
    return hash == own_hash ? absl::OkStatus() : absl::DataLossError("the hashes differ");
  }
  return absl::UnavailableError("no majority has a comparable hash");
}

}  // namespace

void WaitForCorruption(const EtcdCluster& cluster) {
  Duration interval = kRetryInterval;
  for (int mismatch_count = 0; mismatch_count < kMinMismatchCount;) {
    std::this_thread::sleep_for(interval);
    const absl::Status status = CompareHashes(cluster);
    if (status.ok()) {
      mismatch_count = 0;
      interval = kCheckInterval;
    } else if (absl::IsDataLoss(status)) {
      ++mismatch_count;
      interval = kRetryInterval;
    } else {
      interval = std::min(2 * interval, kCheckInterval);
    }
  }
}

}  // namespace flockfork
