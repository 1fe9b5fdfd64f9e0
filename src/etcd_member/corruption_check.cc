#include "etcd_member/corruption_check.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <map>
#include <thread>

#include "base/time.h"
#include "etcd_member/record_checksum.h"

namespace flockfork {
namespace {

constexpr Duration kCheckInterval = 10s;
constexpr Duration kRetryInterval = 250ms;
constexpr int kKeysPerPage = 1024;
// Limits the periodic comparison of a large database to a tenth of the time.
constexpr int kPausePerPageDuration = 9;
// A stale read can cause a single mismatch.
constexpr int kMinMismatchCount = 3;
// In place of a page's entries: a transaction has had different outcomes on two members.
constexpr char kOtherRevision[] = "another revision";

// The read is linearizable, so the result is at least any revision that an intact member has had.
absl::StatusOr<int64_t> FetchRevision(const EtcdCluster& cluster, const EtcdMember& member) {
  FF_ASSIGN_OR_RETURN(const nlohmann::json range,
                      cluster.RunEtcdctl(member.GetClientUrl(), {"get", "/"}));
  return range.at("header").at("revision").get<int64_t>();
}

std::string DecodeField(const nlohmann::json& entry, const char* name) {
  std::string bytes;
  absl::Base64Unescape(entry.value(name, ""), &bytes);
  return bytes;
}

// Returns those of `entries` whose checksums prove them right, and the entry of the same write in
// `other_entries` wrong.
std::vector<nlohmann::json> FindProvenEntries(const nlohmann::json& entries,
                                              const nlohmann::json& other_entries) {
  std::vector<nlohmann::json> proven_entries;
  if (!entries.is_array() || !other_entries.is_array()) return proven_entries;
  std::map<std::string, const nlohmann::json*> others;
  for (const nlohmann::json& other : other_entries) others[other.value("key", "")] = &other;
  for (const nlohmann::json& entry : entries) {
    const nlohmann::json* other = others[entry.value("key", "")];
    if (other == nullptr || *other == entry ||
        other->value("mod_revision", int64_t{0}) != entry.value("mod_revision", int64_t{0})) {
      continue;
    }
    const auto is_proven = [key = DecodeField(entry, "key")](const nlohmann::json& candidate) {
      const std::string value = DecodeField(candidate, "value");
      return HasChecksum(value) && !HasWrongChecksum(key, value);
    };
    if (is_proven(entry) && !is_proven(*other)) proven_entries.push_back(entry);
  }
  return proven_entries;
}

// One pass over the keys of `subject`. Each page is compared at a revision of its own, so neither
// writes nor compactions restart the pass.
class DatabaseComparison {
 public:
  DatabaseComparison(const EtcdCluster& cluster, const EtcdMember& subject)
      : cluster_(cluster), subject_(subject) {}

  bool IsComplete() const { return is_complete_; }

  // Advances if a majority has the next page of `subject`. Returns DataLoss if a majority agrees
  // on another one.
  absl::Status CompareNextPage() {
    absl::Status status = ComparePage();
    if (absl::IsDataLoss(status)) return status;
    // A page of large values can exceed the timeout. Each page repeats one key.
    key_count_ = std::clamp(status.ok() ? 2 * key_count_ : key_count_ / 8, 2, kKeysPerPage);
    return status;
  }

 private:
  absl::Status ComparePage() {
    FF_ASSIGN_OR_RETURN(nlohmann::json page, FetchPage(subject_, /*revision=*/0));
    const nlohmann::json& entries = page["kvs"];
    std::map<nlohmann::json, size_t> member_counts = {{entries, 1}};
    absl::Status failure = absl::UnavailableError("no majority of the members answers");
    std::vector<nlohmann::json> proven_entries;
    for (const EtcdMember& member : cluster_.members) {
      if (&member == &subject_ || &member == &cluster_.GetSelf()) continue;
      const auto other = FetchComparableEntries(member, page.at("header").at("revision"));
      if (!other.ok()) continue;
      if (*other != entries) {
        failure = absl::FailedPreconditionError(
            absl::StrFormat("%s and %s have different data", subject_.GetName(), member.GetName()));
        std::ranges::move(FindProvenEntries(entries, *other), std::back_inserter(proven_entries));
      }
      if (++member_counts[*other] <= cluster_.members.size() / 2) continue;
      if (*other != entries) {
        if (proven_entries.empty()) return absl::DataLossError(failure.message());
        break;
      }
      is_complete_ = !page.value("more", false);
      if (!is_complete_) absl::Base64Unescape(entries.back().value("key", ""), &first_key_);
      return absl::OkStatus();
    }
    // The damage has a majority, or would get one with the next snapshot of a damaged leader.
    for (const nlohmann::json& entry : proven_entries) RewriteRecord(entry);
    return failure;
  }

  void RewriteRecord(const nlohmann::json& entry) const {
    const std::string key = DecodeField(entry, "key");
    const absl::Status status =
        cluster_.PutIfUnchanged(subject_, key, entry.at("mod_revision"),
                                DecodeField(entry, "value"), entry.value("lease", int64_t{0}));
    spdlog::error("another member's value of {} is corrupt; writing that of {} again: {}",
                  absl::CEscape(key), subject_.GetName(), status.ToString());
  }

  // `revision` 0 selects the member's newest.
  absl::StatusOr<nlohmann::json> FetchPage(const EtcdMember& member, int64_t revision) const {
    return cluster_.RunEtcdctl(member.GetClientUrl(),
                               {"get", "--from-key", absl::StrCat("--limit=", key_count_),
                                absl::StrCat("--rev=", revision), "--", first_key_});
  }

  // Returns the entries of `member` at `page_revision`, or kOtherRevision.
  absl::StatusOr<nlohmann::json> FetchComparableEntries(const EtcdMember& member,
                                                        int64_t page_revision) const {
    absl::StatusOr<nlohmann::json> page = FetchPage(member, page_revision);
    if (!page.ok()) {
      FF_ASSIGN_OR_RETURN(const int64_t revision, FetchRevision(cluster_, member));
      if (revision >= page_revision) return page;
      return nlohmann::json(kOtherRevision);
    }
    if (const int64_t revision = page->at("header").at("revision"); revision > page_revision) {
      FF_ASSIGN_OR_RETURN(const int64_t subject_revision, FetchRevision(cluster_, subject_));
      if (subject_revision < revision) return nlohmann::json(kOtherRevision);
    }
    return std::move((*page)["kvs"]);
  }

  const EtcdCluster& cluster_;
  const EtcdMember& subject_;
  std::string first_key_;
  int key_count_ = kKeysPerPage;
  bool is_complete_ = false;
};

}  // namespace

void WaitForCorruption(const EtcdCluster& cluster) {
  for (Duration pause = kRetryInterval;; pause = kCheckInterval) {
    int mismatch_count = 0;
    for (DatabaseComparison comparison(cluster, cluster.GetSelf()); !comparison.IsComplete();) {
      std::this_thread::sleep_for(pause);
      const TimePoint start_time = Clock::now();
      const absl::Status status = comparison.CompareNextPage();
      if (status.ok()) {
        mismatch_count = 0;
        pause = kPausePerPageDuration * (Clock::now() - start_time);
      } else if (absl::IsDataLoss(status)) {
        if (++mismatch_count == kMinMismatchCount) return;
        pause = kRetryInterval;
      } else {
        pause *= 2;
      }
      pause = std::min(pause, kCheckInterval);
    }
  }
}

absl::Status CheckMajorityAgrees(const EtcdCluster& cluster, const EtcdMember& member) {
  for (DatabaseComparison comparison(cluster, member); !comparison.IsComplete();) {
    absl::Status status = comparison.CompareNextPage();
    for (int try_count = 1; !status.ok() && try_count < kMinMismatchCount; ++try_count) {
      status = comparison.CompareNextPage();
    }
    FF_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
