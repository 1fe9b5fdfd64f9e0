#include "etcd_member/corruption_check.h"

#include <absl/strings/escaping.h>

#include <map>
#include <thread>

#include "base/time.h"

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
    for (const EtcdMember& member : cluster_.members) {
      if (&member == &subject_ || &member == &cluster_.GetSelf()) continue;
      const auto other = FetchComparableEntries(member, page.at("header").at("revision"));
      if (!other.ok()) continue;
      if (*other != entries) {
        failure = absl::FailedPreconditionError(
            absl::StrFormat("%s and %s have different data", subject_.GetName(), member.GetName()));
      }
      if (++member_counts[*other] <= cluster_.members.size() / 2) continue;
      if (*other != entries) return absl::DataLossError(failure.message());
      is_complete_ = !page.value("more", false);
      if (!is_complete_) absl::Base64Unescape(entries.back().value("key", ""), &first_key_);
      return absl::OkStatus();
    }
    return failure;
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
