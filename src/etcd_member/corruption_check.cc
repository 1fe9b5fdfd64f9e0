#include "etcd_member/corruption_check.h"

#include <map>
#include <thread>

#include "base/time.h"

namespace flockfork {
namespace {

constexpr Duration kCheckInterval = 10s;
constexpr Duration kRetryInterval = 250ms;
// A compaction in progress can cause a single mismatch.
constexpr int kMinMismatchCount = 3;
// A transaction has had different outcomes on two members. No hash has this value.
constexpr int64_t kOtherRevision = -1;

// `revision` 0 selects the member's newest.
absl::StatusOr<nlohmann::json> FetchHash(const EtcdCluster& cluster, const EtcdMember& member,
                                         int64_t revision) {
  FF_ASSIGN_OR_RETURN(const nlohmann::json rows,
                      cluster.RunEtcdctl(member.GetClientUrl(),
                                         {"endpoint", "hashkv", absl::StrCat("--rev=", revision)}));
  return rows.at(0).at("HashKV");
}

// The read is linearizable, so the result is at least any revision that an intact member has had.
absl::StatusOr<int64_t> FetchRevision(const EtcdCluster& cluster, const EtcdMember& member) {
  FF_ASSIGN_OR_RETURN(const nlohmann::json range,
                      cluster.RunEtcdctl(member.GetClientUrl(), {"get", "/"}));
  return range.at("header").at("revision").get<int64_t>();
}

// Returns the hash of `member` that corresponds to this member's hash `own`, or kOtherRevision.
absl::StatusOr<int64_t> FetchComparableHash(const EtcdCluster& cluster, const EtcdMember& member,
                                            const nlohmann::json& own) {
  const int64_t hashed_revision = own.at("header").at("revision");
  FF_ASSIGN_OR_RETURN(const int64_t revision, FetchRevision(cluster, member));
  if (revision < hashed_revision) return kOtherRevision;
  if (revision > hashed_revision) {
    FF_ASSIGN_OR_RETURN(const int64_t own_revision, FetchRevision(cluster, cluster.GetSelf()));
    if (own_revision < revision) return kOtherRevision;
  }
  // After a compaction at the newest revision, etcd hashes it only if the request omits it.
  FF_ASSIGN_OR_RETURN(
      const nlohmann::json other,
      FetchHash(cluster, member, revision == hashed_revision ? 0 : hashed_revision));
  if ((revision == hashed_revision && other.at("header").at("revision") != revision) ||
      other.value("compact_revision", 0L) != own.value("compact_revision", 0L)) {
    return absl::UnavailableError("a write or a compaction has intervened");
  }
  return other.value("hash", 0L);
}

// Returns DataLoss for a mismatch, and another error if no majority has a comparable hash.
absl::Status CompareHashes(const EtcdCluster& cluster) {
  FF_ASSIGN_OR_RETURN(const nlohmann::json own, FetchHash(cluster, cluster.GetSelf(), 0));
  const int64_t own_hash = own.value("hash", 0L);
  std::map<int64_t, size_t> member_counts = {{own_hash, 1}};
  for (const EtcdMember& member : cluster.members) {
    if (&member == &cluster.GetSelf()) continue;
    const absl::StatusOr<int64_t> hash = FetchComparableHash(cluster, member, own);
    if (!hash.ok() || ++member_counts[*hash] <= cluster.members.size() / 2) continue;
    return *hash == own_hash ? absl::OkStatus() : absl::DataLossError("the hashes differ");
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
