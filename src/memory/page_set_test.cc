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

TEST(PageSetTest, HandlesEveryAlignmentOfARange) {
  for (PageIndex first_page = 0; first_page <= 130; ++first_page) {
    for (uint64_t page_count = 1; page_count <= 200; ++page_count) {
      const PageRange range{first_page, page_count};
      PageSet pages(512);
      ASSERT_EQ(pages.InsertUnshared(range), page_count);
      ASSERT_EQ(pages.ListPages(range, 512).size(), page_count);
      ASSERT_THAT(pages.ListRuns(), testing::ElementsAre(range));
      ASSERT_EQ(pages.Count({first_page + 1, 300}), page_count - 1);
      ASSERT_EQ(pages.FindRunEnd({first_page, page_count - 1}, /*is_member=*/true),
                range.GetEnd() - 1);
    }
  }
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
