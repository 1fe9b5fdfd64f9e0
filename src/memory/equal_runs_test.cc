#include "memory/equal_runs.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(EqualRunsTest, InversionSortsAndOmitsOverlapsAndOverflows) {
  EXPECT_EQ(InvertRuns({{0, 20, 5}, {5, 2, 3}, {8, 24, 2}, {10, UINT64_MAX, 2}}),
            (EqualRuns{{2, 5, 3}, {20, 0, 5}}));
}

TEST(EqualRunsTest, CompositionKeepsPagesThatAreEqualInBothSteps) {
  const EqualRuns runs = {{0, 50, 5}, {100, 10, 20}, {200, 70, 5}};
  const EqualRuns base_runs = {{0, 1000, 12}, {15, 2000, 5}, {29, 3000, 22}, {75, 0, 5}};
  EXPECT_EQ(ComposeRuns(runs, base_runs),
            (EqualRuns{{0, 3021, 1}, {100, 1010, 2}, {105, 2000, 5}, {119, 3000, 1}}));
}

TEST(EqualRunsTest, TruncationKeepsTheLongestRunsInOrder) {
  EqualRuns runs = {{0, 0, 3}, {10, 10, 1}, {20, 20, 9}, {30, 30, 2}};
  KeepLongestRuns(runs, 2);
  EXPECT_EQ(runs, (EqualRuns{{0, 0, 3}, {20, 20, 9}}));
}

}  // namespace
}  // namespace flockfork
