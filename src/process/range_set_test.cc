#include "process/range_set.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

using testing::ElementsAre;
using Range = AddressRange;

TEST(RangeSetTest, JoinsOverlappingAndAdjacentRanges) {
  const RangeSet set({{30, 5}, {0, 10}, {2, 3}, {10, 5}, {20, 0}});
  EXPECT_THAT(set.GetRanges(), ElementsAre(Range{0, 15}, Range{30, 5}));
}

TEST(RangeSetTest, SplitsARangeIntoOverlapsAndGaps) {
  const RangeSet set({{0, 10}, {20, 10}, {40, 10}});
  EXPECT_THAT(set.FindOverlaps({5, 35}), ElementsAre(Range{5, 5}, Range{20, 10}));
  EXPECT_THAT(set.FindGaps({5, 35}), ElementsAre(Range{10, 10}, Range{30, 10}));
  EXPECT_THAT(set.FindGaps({22, 3}), ElementsAre());
  EXPECT_THAT(set.FindOverlaps({22, 0}), ElementsAre());
}

TEST(RangeSetTest, SubtractsAcrossSeveralRanges) {
  const RangeSet difference = RangeSet({{0, 10}, {20, 10}}).Subtract(RangeSet({{8, 14}, {25, 1}}));
  EXPECT_THAT(difference.GetRanges(), ElementsAre(Range{0, 8}, Range{22, 3}, Range{26, 4}));
}

}  // namespace
}  // namespace flockfork
