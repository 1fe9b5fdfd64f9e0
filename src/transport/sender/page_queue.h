#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "memory/page_set.h"
#include "transport/sender/prefetch_policy.h"
#include "transport/wire/bytes.h"

namespace flockfork {

// A set of pages that wait for transmission, served block by block in order of arrival.
class PageQueue {
 public:
  explicit PageQueue(uint64_t page_count)
      : pages_(page_count), is_block_queued_(DivideRoundingUp(page_count, kBlockPageCount)) {}

  void Push(PageIndex page) {
    const uint64_t block_index = page / kBlockPageCount;
    pages_.Insert(page);
    if (!is_block_queued_[block_index]) block_indices_.push_back(block_index);
    is_block_queued_[block_index] = true;
  }

  // Removes `max_count` pages, or all: first those in `first_range`, and then the oldest. Frames
  // are filled across blocks because relays space a stream evenly only if its frames have equal
  // sizes.
  PageList Pop(size_t max_count, PageRange first_range = {}) {
    PageList pages;
    MovePages(first_range, max_count, pages);
    while (pages.size() < max_count && !block_indices_.empty()) {
      MovePages(GetBlockRange(block_indices_.front()), max_count, pages);
      if (pages.size() == max_count) break;
      is_block_queued_[block_indices_.front()] = false;
      block_indices_.pop_front();
    }
    std::ranges::sort(pages);
    return pages;
  }

  void Erase(PageIndex page) { pages_.Erase(page); }
  bool Contains(PageIndex page) const { return pages_.Contains(page); }
  bool IsEmpty() const { return pages_.GetSize() == 0; }
  const PageSet& GetPages() const { return pages_; }

 private:
  void MovePages(PageRange range, size_t max_count, PageList& pages) {
    for (const PageIndex page : pages_.ListPages(range, max_count - pages.size())) {
      pages_.Erase(page);
      pages.push_back(page);
    }
  }

  PageSet pages_;
  std::deque<uint64_t> block_indices_;
  std::vector<bool> is_block_queued_;
};

}  // namespace flockfork
