#include "etcd_member/start_policy.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace flockfork {
namespace {

auto GetStartPriority(const MemberReport& member) {
  return std::tie(member.is_current, member.log.last_entry, member.name);
}

}  // namespace

LogPosition FindNewestEntry(std::span<const MemberReport> reports, uint64_t cluster_id) {
  LogPosition newest_entry;
  for (const MemberReport& member : reports) {
    if (member.log.cluster_id != cluster_id) continue;
    newest_entry = std::max(newest_entry, member.log.last_entry);
  }
  return newest_entry;
}

absl::Status CheckLogAllowsStart(std::span<const MemberReport> reports, size_t member_index) {
  const MemberReport& self = reports[member_index];
  std::vector<MemberReport> members;
  std::ranges::copy_if(reports, std::back_inserter(members), [&](const MemberReport& member) {
    return member.log.cluster_id != 0 && member.log.cluster_id == self.log.cluster_id;
  });
  const auto count_members = [&](auto predicate) {
    return std::ranges::count_if(members, [&](const MemberReport& member) {
      return member.rollback_evidence.empty() && predicate(member);
    });
  };
  const auto majority_count = std::ssize(reports) / 2 + 1;
  if (count_members([](const MemberReport&) { return true; }) < majority_count) {
    return absl::FailedPreconditionError(
        "a majority of the members has no data or data from a backup. For a new pool, or to "
        "restore the whole cluster, run `flockfork store init` on each member's host");
  }

  const LogPosition newest_entry = FindNewestEntry(reports, self.log.cluster_id);
  const auto is_newest = [&](const MemberReport& member) {
    return member.log.last_entry == newest_entry;
  };
  const auto lags_and_precedes_self = [&](const MemberReport& member) {
    return !is_newest(member) && GetStartPriority(member) > GetStartPriority(self);
  };
  const bool may_start =
      self.rollback_evidence.empty()
          ? is_newest(self) || count_members(lags_and_precedes_self) + 1 < majority_count
          : is_newest(self) && count_members(is_newest) == 0;
  if (may_start) return absl::OkStatus();
  return absl::UnavailableError("the members with newer logs start first");
}

absl::StatusOr<BootstrapPlan> PlanBootstrap(std::span<const MemberReport> reports) {
  uint64_t id_sum = 0;
  for (const MemberReport& member : reports) id_sum += member.init_id;
  BootstrapPlan plan{.cluster_token = absl::StrCat(id_sum)};
  for (const MemberReport& member : reports) {
    const bool has_other_token =
        !member.cluster_token.empty() && member.cluster_token != plan.cluster_token;
    if (member.init_id == 0 || has_other_token) {
      return absl::UnavailableError("`flockfork store init` has not run on every member's host");
    }
  }
  // Revisions of different clusters cannot be compared. Damaged data or a restored snapshot names
  // no cluster.
  const MemberReport* first = nullptr;
  for (const MemberReport& member : reports) {
    if (member.init_revision == 0 || member.log.cluster_id == 0 ||
        member.log.is_restored_snapshot || !member.cluster_token.empty())
      continue;
    if (first == nullptr) first = &member;
    if (first->log.cluster_id == member.log.cluster_id) continue;
    return absl::FailedPreconditionError(
        absl::StrFormat("%s and %s have data of different clusters; move the obsolete data away, "
                        "and run `flockfork store init` there again",
                        first->name, member.name));
  }
  // The uncommitted entries of a deposed leader can give its snapshot the highest revision.
  const uint64_t newest_term = std::ranges::max(reports, {}, &MemberReport::init_term).init_term;
  const auto newest = std::ranges::max_element(reports, {}, [&](const MemberReport& member) {
    const bool is_superseded = member.init_term != 0 && member.init_term < newest_term;
    return std::pair(is_superseded ? 0 : member.init_revision, member.name);
  });
  if (newest->init_revision != 0) plan.snapshot_member_index = newest - reports.begin();
  return plan;
}

}  // namespace flockfork
