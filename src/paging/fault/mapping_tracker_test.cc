#include "paging/fault/mapping_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace flockfork {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr AddressRange MakeRange(uint64_t first_page, uint64_t page_count) {
  return {first_page * kPageSize, page_count * kPageSize};
}

Region MakeImageRegion(AddressRange range, PageIndex first_page) {
  return {range, Region::Kind::kAnonymous, first_page};
}

// Image pages 0 to 99 are mapped at the addresses of pages 0 to 99.
class MappingTrackerTest : public testing::Test {
 protected:
  static proto::ImageLayout MakeLayout() {
    proto::ImageLayout layout;
    layout.add_memory_extents()->set_page_count(100);
    return layout;
  }

  std::vector<Region> SettleAndFind(PageRange pages, bool is_mapped = true) {
    EXPECT_THAT(tracker_.Settle([&](uint64_t) { return is_mapped; }), IsEmpty());
    EXPECT_TRUE(tracker_.IsSettled());
    return tracker_.GetRegions().FindByPage(pages);
  }

  static constexpr AddressRange kFirst = MakeRange(10, 10);
  static constexpr AddressRange kSecond = MakeRange(30, 10);
  static constexpr AddressRange kOutside = MakeRange(200, 10);
  MappingTracker tracker_{MakeLayout()};
};

TEST_F(MappingTrackerTest, UnmapAndDiscardSplitARegion) {
  EXPECT_THAT(tracker_.HandleUnmap(kFirst), IsEmpty());
  EXPECT_THAT(tracker_.HandleDiscard(kSecond), IsEmpty());
  EXPECT_THAT(
      tracker_.GetRegions().GetAll(),
      ElementsAre(MakeImageRegion(MakeRange(0, 10), 0), MakeImageRegion(MakeRange(20, 10), 20),
                  Region{kSecond}, MakeImageRegion(MakeRange(40, 60), 40)));
}

TEST_F(MappingTrackerTest, MoveSurvivesALateUnmapOfItsDestination) {
  EXPECT_THAT(tracker_.HandleMove(kSecond, kFirst.address), IsEmpty());
  EXPECT_THAT(tracker_.HandleUnmap(kFirst), IsEmpty());
  EXPECT_THAT(tracker_.HandleUnmap(kSecond), IsEmpty());
  EXPECT_THAT(SettleAndFind({10, 30}),
              ElementsAre(MakeImageRegion(MakeRange(20, 10), 20), MakeImageRegion(kFirst, 30)));
}

TEST_F(MappingTrackerTest, MoveIntoAHoleSurvivesALateMoveOutOfIt) {
  EXPECT_THAT(tracker_.HandleMove(kSecond, kFirst.address), IsEmpty());
  EXPECT_THAT(tracker_.HandleUnmap(kSecond), IsEmpty());
  EXPECT_THAT(tracker_.HandleMove(kFirst, kOutside.address), IsEmpty());
  EXPECT_THAT(tracker_.HandleUnmap(kFirst), IsEmpty());
  EXPECT_THAT(SettleAndFind({10, 10}), ElementsAre(MakeImageRegion(kOutside, 10)));
  EXPECT_THAT(SettleAndFind({30, 10}), ElementsAre(MakeImageRegion(kFirst, 30)));
}

TEST_F(MappingTrackerTest, ReportsTwoMovesOutOfOneRangeAsAmbiguous) {
  EXPECT_THAT(tracker_.HandleMove(kSecond, kFirst.address), IsEmpty());
  EXPECT_THAT(tracker_.HandleMove(kFirst, kOutside.address), IsEmpty());
  EXPECT_THAT(tracker_.HandleMove(kFirst, kOutside.GetEnd()),
              ElementsAre(MakeImageRegion(kFirst, 10), MakeImageRegion(kFirst, 30)));
}

TEST_F(MappingTrackerTest, OneMoveOfAdjacentOldAndMovedRegionsMovesBoth) {
  EXPECT_THAT(tracker_.HandleMove(kFirst, kOutside.address), IsEmpty());
  tracker_.MergeLayers();
  EXPECT_THAT(tracker_.HandleMove(kOutside, kFirst.address), IsEmpty());
  EXPECT_THAT(tracker_.HandleMove(MakeRange(8, 12), 300 * kPageSize), IsEmpty());
  EXPECT_THAT(
      SettleAndFind({8, 12}, /*is_mapped=*/false),
      ElementsAre(MakeImageRegion(MakeRange(300, 2), 8), MakeImageRegion(MakeRange(302, 10), 10)));
}

// The last mapping grows over kOutside and shrinks again, and another thread moves kFirst there.
TEST_F(MappingTrackerTest, ReportsAMoveThatALateUnmapOfGrowthRemovedAsAmbiguous) {
  EXPECT_THAT(tracker_.HandleMove(kFirst, kOutside.address), IsEmpty());
  EXPECT_THAT(tracker_.HandleUnmap(kOutside), IsEmpty());
  EXPECT_THAT(tracker_.Settle([](uint64_t) { return true; }),
              ElementsAre(MakeImageRegion(kOutside, 10)));
}

TEST_F(MappingTrackerTest, MoveWithoutAnUnmapEventHidesNoLaterUnmap) {
  EXPECT_THAT(tracker_.HandleMove(kFirst, kOutside.address), IsEmpty());
  std::ignore = tracker_.HandleUnmap(MakeRange(10, 15));
  EXPECT_THAT(tracker_.HandleMove(kSecond, kFirst.address), IsEmpty());
  EXPECT_THAT(tracker_.HandleUnmap(kSecond), IsEmpty());
  EXPECT_THAT(tracker_.HandleUnmap(kFirst), IsEmpty());
  EXPECT_THAT(SettleAndFind({30, 10}, /*is_mapped=*/false), IsEmpty());
}

TEST_F(MappingTrackerTest, ShrinkingMoveKeepsWhatFollowsItsDestination) {
  const ShrinkingMoves moves{.calls = {{kSecond, MakeRange(10, 4)}}};
  EXPECT_THAT(tracker_.HandleUnmap(MakeRange(10, 4)), IsEmpty());
  EXPECT_THAT(tracker_.HandleMove(kSecond, kFirst.address), IsEmpty());
  for (const AddressRange range : {MakeRange(34, 6), MakeRange(30, 4)}) {
    EXPECT_THAT(tracker_.CorrectMoveSize(range, moves), IsEmpty());
    EXPECT_THAT(tracker_.HandleUnmap(range), IsEmpty());
  }
  EXPECT_THAT(SettleAndFind({10, 30}), ElementsAre(MakeImageRegion(MakeRange(14, 16), 14),
                                                   MakeImageRegion(MakeRange(10, 4), 30)));
}

TEST_F(MappingTrackerTest, PartialUnmapOfASourceIsAmbiguousUnlessAllCallsAreKnown) {
  EXPECT_THAT(tracker_.HandleMove(kSecond, kOutside.address), IsEmpty());
  EXPECT_THAT(tracker_.CorrectMoveSize(MakeRange(34, 6), {.is_complete = false}),
              ElementsAre(MakeImageRegion(kOutside, 30)));
  EXPECT_THAT(tracker_.CorrectMoveSize(MakeRange(34, 6), {.is_complete = true}), IsEmpty());
  EXPECT_THAT(SettleAndFind({30, 10}), ElementsAre(MakeImageRegion(kOutside, 30)));
}

TEST_F(MappingTrackerTest, OneUnmapOfOldAndMovedRegionsRemovesBoth) {
  EXPECT_THAT(tracker_.HandleMove(kFirst, kOutside.address), IsEmpty());
  EXPECT_THAT(tracker_.HandleUnmap(kFirst), IsEmpty());
  EXPECT_THAT(tracker_.HandleUnmap(MakeRange(0, 300)), IsEmpty());
  EXPECT_THAT(tracker_.Settle([](uint64_t) { return std::nullopt; }), IsEmpty());
  EXPECT_FALSE(tracker_.IsSettled());
  EXPECT_THAT(SettleAndFind({0, 100}, /*is_mapped=*/false), IsEmpty());
}

}  // namespace
}  // namespace flockfork
