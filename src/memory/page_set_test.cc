#include "memory/page_set.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(PageSetTest, ListsRunsWithinAndAcrossWords) {
  const std::vector<PageRange> runs = {{0, 1}, {2, 62}, {65, 200}, {320, 64}, {1000, 24}};
  PageSet pages(1024);
  EXPECT_THAT(pages.ListRuns(), testing::IsEmpty());
  for (const PageRange run : runs) pages.Insert(run);
  EXPECT_EQ(pages.ListRuns(), runs);
}

TEST(PageSetTest, CountsEachPageOnce) {
  const std::vector<PageRange> ranges = {{10, 100}, {60, 100}};
  PageSet pages(1024, ranges);
  EXPECT_FALSE(pages.Insert(10));
  EXPECT_TRUE(pages.Insert(9));
  EXPECT_EQ(pages.Erase(PageRange{150, 50}), 10);
  EXPECT_EQ(pages.GetSize(), 141);
  EXPECT_EQ(PageSet(pages).GetSize(), 141);
}

TEST(PageSetTest, PagesOutsideTheImageAreAbsent) {
  PageSet pages(1024);
  pages.Insert(PageRange{1022, 2});
  EXPECT_FALSE(pages.Contains(1024));
  EXPECT_FALSE(pages.Erase(1 << 20));
  EXPECT_THAT(pages.ListPages({1000, 1000}, 10), testing::ElementsAre(1022, 1023));
}

}  // namespace
}  // namespace flockfork
