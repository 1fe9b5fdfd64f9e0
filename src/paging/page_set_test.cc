#include "paging/page_set.h"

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

}  // namespace
}  // namespace flockfork
