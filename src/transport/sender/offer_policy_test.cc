#include "transport/sender/offer_policy.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

using MissAction = OfferPolicy::MissAction;

constexpr uint16_t kMemberCount = 8;
constexpr uint32_t kOfferedCount = 20'000;

class OfferPolicyTest : public testing::Test {
 protected:
  OfferPolicyTest() {
    ReportFromAll(/*offered_count=*/0, /*reused_count=*/0);
    policy_.RecordOffer(kOfferedCount);
  }

  void ReportCounts(uint16_t member_index, uint32_t offered_count, uint32_t reused_count) {
    proto::ReceiverStatus status;
    status.set_has_cached_pages(true);
    status.set_offered_page_count(offered_count);
    status.set_reused_page_count(reused_count);
    policy_.UpdateMember({.port = member_index}, status);
  }

  void ReportFromAll(uint32_t offered_count, uint32_t reused_count) {
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      ReportCounts(index, offered_count, reused_count);
    }
  }

  MissAction HandleMissesOfFirstMember(uint64_t page_count, bool has_processed_stream = false) {
    return policy_.HandleMisses({.port = 0}, page_count,
                                [&](Endpoint) { return has_processed_stream; });
  }

  OfferPolicy policy_{/*data_page_count=*/100'000};
};

TEST_F(OfferPolicyTest, StopsOfferingAfterMissesAndResumesAfterAProbeHits) {
  EXPECT_TRUE(policy_.ShouldOfferNext());
  ReportFromAll(kOfferedCount, /*reused_count=*/0);
  EXPECT_FALSE(policy_.ShouldOfferNext());
  policy_.RecordUnofferedPages(8192);
  EXPECT_TRUE(policy_.ShouldOfferNext());
  policy_.RecordOffer(512);
  EXPECT_FALSE(policy_.ShouldOfferNext());
  ReportFromAll(kOfferedCount + 512, /*reused_count=*/512);
  EXPECT_TRUE(policy_.AreOffersUseful());
}

TEST_F(OfferPolicyTest, DefersMissesUntilMostMembersHaveReportedThem) {
  ReportCounts(0, kOfferedCount, /*reused_count=*/0);
  EXPECT_EQ(HandleMissesOfFirstMember(8000), MissAction::kDefer);
  ReportFromAll(kOfferedCount, /*reused_count=*/0);
  EXPECT_EQ(HandleMissesOfFirstMember(8000), MissAction::kSendToGroup);
}

TEST_F(OfferPolicyTest, RemovesAPartlyWarmMemberOnceTheAllowanceIsUsed) {
  ReportCounts(0, kOfferedCount, /*reused_count=*/kOfferedCount - 6000);
  ReportFromAll(kOfferedCount, /*reused_count=*/kOfferedCount);
  EXPECT_EQ(HandleMissesOfFirstMember(3000), MissAction::kSendToGroup);
  EXPECT_EQ(HandleMissesOfFirstMember(3000), MissAction::kRemoveMember);
}

TEST_F(OfferPolicyTest, KeepsAColdMemberIfTheOthersAreOnlyPartlyWarm) {
  ReportCounts(0, kOfferedCount, /*reused_count=*/0);
  ReportFromAll(kOfferedCount, /*reused_count=*/kOfferedCount * 2 / 3);
  EXPECT_EQ(HandleMissesOfFirstMember(8000, /*has_processed_stream=*/true),
            MissAction::kSendToGroup);
}

TEST_F(OfferPolicyTest, StopsOfferingWhenMembersLackDifferentPages) {
  ReportFromAll(kOfferedCount, /*reused_count=*/kOfferedCount - 4000);
  for (uint16_t index = 0; index < 4; ++index) {
    EXPECT_TRUE(policy_.AreOffersUseful());
    EXPECT_EQ(policy_.HandleMisses({.port = index}, 4000, [](Endpoint) { return true; }),
              MissAction::kSendToGroup);
  }
  EXPECT_FALSE(policy_.AreOffersUseful());
  ReportFromAll(kOfferedCount + 512, /*reused_count=*/kOfferedCount - 4000 + 512);
  EXPECT_TRUE(policy_.AreOffersUseful());
}

TEST(WarmPageCountTest, CountsADegradedMemberAsWarmUntilItReportsMisses) {
  OfferPolicy policy(/*data_page_count=*/100'000);
  policy.RecordOffer(kOfferedCount);
  const auto report_counts = [&](uint16_t port, uint32_t offered_count, uint32_t reusable_count) {
    proto::ReceiverStatus status;
    status.set_offered_page_count(offered_count);
    status.set_reusable_page_count(reusable_count);
    policy.UpdateMember({.port = port}, status);
  };
  report_counts(0, kOfferedCount, kOfferedCount);
  report_counts(1, kOfferedCount, kOfferedCount);
  report_counts(2, kOfferedCount, /*reusable_count=*/0);
  report_counts(3, kOfferedCount / 4, kOfferedCount / 4);
  EXPECT_EQ(policy.GetWarmPageCount(), 0);
  policy.SetDegraded({.port = 3}, /*is_degraded=*/true);
  EXPECT_EQ(policy.GetWarmPageCount(), kOfferedCount);
  report_counts(3, kOfferedCount, kOfferedCount / 4);
  EXPECT_EQ(policy.GetWarmPageCount(), 0);
}

}  // namespace
}  // namespace flockfork
