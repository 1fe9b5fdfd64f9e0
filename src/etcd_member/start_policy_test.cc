#include "etcd_member/start_policy.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <vector>

namespace flockfork {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::vector<MemberReport> MakeReports(const std::vector<LogPosition>& last_entries) {
  std::vector<MemberReport> reports(last_entries.size());
  for (size_t index = 0; index < reports.size(); ++index) {
    reports[index].name = absl::StrCat(index);
    reports[index].log = {.cluster_id = 1, .last_entry = last_entries[index]};
  }
  return reports;
}

std::vector<size_t> ListStartingMembers(const std::vector<MemberReport>& reports) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index].is_current || CheckLogAllowsStart(reports, index).ok()) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

TEST(StartPolicyTest, MajorityStartsAndEveryStartingMajorityHasTheNewestLog) {
  constexpr uint64_t kStateCount = 6;  // Three positions, current or not.
  for (const auto& [member_count, case_count] : {std::pair{3U, 216U}, std::pair{5U, 7776U}}) {
    for (uint64_t case_index = 0; case_index < case_count; ++case_index) {
      std::vector<MemberReport> reports = MakeReports(std::vector<LogPosition>(member_count));
      uint64_t digits = case_index;
      LogPosition newest_entry;
      for (MemberReport& report : reports) {
        report.log.last_entry = {2, digits % kStateCount / 2};
        report.is_current = digits % 2 == 1;
        newest_entry = std::max(newest_entry, report.log.last_entry);
        digits /= kStateCount;
      }
      std::vector<size_t> indexes = ListStartingMembers(reports);
      ASSERT_GT(indexes.size(), member_count / 2) << case_index;
      std::erase_if(indexes,
                    [&](size_t index) { return reports[index].log.last_entry == newest_entry; });
      // A majority of current members has every committed entry without the newest log.
      const auto is_current = [&](size_t index) { return reports[index].is_current; };
      ASSERT_TRUE(indexes.size() <= member_count / 2 || std::ranges::all_of(indexes, is_current))
          << case_index;
    }
  }
}

TEST(StartPolicyTest, TermCountsBeforeIndex) {
  EXPECT_THAT(ListStartingMembers(MakeReports({{2, 90}, {3, 20}, {3, 21}})), ElementsAre(1, 2));
}

TEST(StartPolicyTest, CopyStartsOnlyIfNoOtherMemberHasItsEntries) {
  std::vector<MemberReport> reports = MakeReports({{2, 9}, {2, 9}, {2, 5}});
  reports[0].rollback_evidence = "is a copy";
  EXPECT_THAT(ListStartingMembers(reports), ElementsAre(1, 2));
  reports[0].log.last_entry.index = 10;
  EXPECT_THAT(ListStartingMembers(reports), ElementsAre(0, 1));
}

TEST(StartPolicyTest, LogOfAnotherClusterDoesNotCount) {
  std::vector<MemberReport> reports = MakeReports({{7, 900}, {2, 9}, {2, 5}});
  reports[0].log.cluster_id = 2;
  EXPECT_THAT(ListStartingMembers(reports), ElementsAre(1, 2));
}

TEST(StartPolicyTest, NoMemberStartsIfAMajorityHasLostItsData) {
  std::vector<MemberReport> reports = MakeReports({{}, {2, 9}, {2, 5}});
  reports[0].log = {};
  reports[1].rollback_evidence = "is a copy";
  EXPECT_THAT(ListStartingMembers(reports), IsEmpty());
}

TEST(StartPolicyTest, BootstrapNeedsEveryMemberAndUsesTheNewestSnapshot) {
  std::vector<MemberReport> reports = {
      {.init_id = 1, .init_revision = 4}, {.init_id = 2, .init_revision = 8}, {}};
  EXPECT_FALSE(PlanBootstrap(reports).ok());
  reports[2].init_id = 3;
  const BootstrapPlan plan = PlanBootstrap(reports).value();
  EXPECT_EQ(plan.snapshot_member_index, 1);

  reports[0].cluster_token = plan.cluster_token;
  EXPECT_TRUE(PlanBootstrap(reports).ok());
  reports[2].init_id = 4;  // A second `store init`, after member 0 has started.
  EXPECT_FALSE(PlanBootstrap(reports).ok());
}

TEST(StartPolicyTest, BootstrapRefusesDataOfDifferentClusters) {
  std::vector<MemberReport> reports = {
      {.log = {.cluster_id = 1}, .init_id = 1, .init_revision = 4},
      {.log = {.cluster_id = 2}, .init_id = 2, .init_revision = 8}};
  EXPECT_FALSE(PlanBootstrap(reports).ok());
  reports[1].log.is_restored_snapshot = true;
  EXPECT_TRUE(PlanBootstrap(reports).ok());
  reports[1].log = {};  // As for a damaged log.
  EXPECT_TRUE(PlanBootstrap(reports).ok());
}

}  // namespace
}  // namespace flockfork
