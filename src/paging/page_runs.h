// Arithmetic on ranges of image pages.
#pragma once

#include <algorithm>
#include <span>

#include "memory/page_set.h"

namespace flockfork {

// Pages are copied in batches of at most this size, which fits an L2 cache.
inline constexpr uint64_t kBatchPageCount = 64;

// The result is empty if the ranges are disjoint.
inline PageRange IntersectRanges(PageRange left, PageRange right) {
  const PageIndex first_page = std::max(left.first_page, right.first_page);
  return {first_page, std::max(first_page, std::min(left.GetEnd(), right.GetEnd())) - first_page};
}

// Returns the aligned range of `page_count` pages that contains `page`.
inline PageRange GetAlignedRange(PageIndex page, uint64_t page_count) {
  return {RoundDown(page, page_count), page_count};
}

// Calls `visit(run)` for each maximal run of `range` whose pages satisfy `predicate(page)`.
template <typename Predicate, typename Visitor>
void VisitRuns(PageRange range, Predicate predicate, Visitor visit) {
  for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) {
    const PageIndex first_page = page;
    while (page < range.GetEnd() && predicate(page)) ++page;
    if (page > first_page) visit(PageRange{first_page, page - first_page});
  }
}

// Calls `visit(run, is_member)` for each maximal run of `range` inside or outside of `set`.
template <typename Visitor>
void PartitionRange(PageRange range, const PageSet& set, Visitor visit) {
  for (PageIndex page = range.first_page; page < range.GetEnd();) {
    const PageIndex first_page = page++;
    const bool is_member = set.Contains(first_page);
    page = set.FindRunEnd({page, range.GetEnd() - page}, is_member);
    visit(PageRange{first_page, page - first_page}, is_member);
  }
}

// Calls `visit(run)` for each maximal run of `range` inside of `set`.
template <typename Visitor>
void VisitMemberRuns(PageRange range, const PageSet& set, Visitor visit) {
  PartitionRange(range, set, [&](PageRange run, bool is_member) {
    if (is_member) visit(run);
  });
}

// Calls `visit(batch)` for each part of `range` between multiples of kBatchPageCount.
template <typename Visitor>
void VisitBatches(PageRange range, Visitor visit) {
  for (PageIndex page = range.first_page; page < range.GetEnd();) {
    const PageRange batch = IntersectRanges(range, GetAlignedRange(page, kBatchPageCount));
    visit(batch);
    page = batch.GetEnd();
  }
}

// Calls `visit(block)` for each whole 2 MiB block that `range` overlaps.
template <typename Visitor>
void VisitBlocks(PageRange range, Visitor visit) {
  for (PageIndex page = RoundDown(range.first_page, kPagesPerHugePage); page < range.GetEnd();
       page += kPagesPerHugePage) {
    visit(PageRange{page, kPagesPerHugePage});
  }
}

// The bytes of consecutive pages.
template <typename Byte>
struct PageSpan {
  PageIndex first_page = 0;
  std::span<Byte> bytes;

  PageRange GetRange() const { return {first_page, bytes.size() / kPageSize}; }
  PageSpan Slice(PageRange range) const {
    return {range.first_page, bytes.subspan((range.first_page - first_page) * kPageSize,
                                            range.page_count * kPageSize)};
  }
};
using ConstPageSpan = PageSpan<const std::byte>;
using MutablePageSpan = PageSpan<std::byte>;

}  // namespace flockfork
