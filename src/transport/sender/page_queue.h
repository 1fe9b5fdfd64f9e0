#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "transport/page_bitmap.h"
#include "transport/sender/prefetch_policy.h"
#include "transport/wire/bytes.h"

namespace flockfork {

// A set of pages that wait for transmission, served chunk by chunk in order of arrival.
class PageQueue {
 public:
  explicit PageQueue(uint64_t page_count)
      : pages_(page_count), is_chunk_queued_(DivideRoundingUp(page_count, kChunkPageCount)) {}

  void Push(PageIndex page) {
    const uint64_t chunk_index = page / kChunkPageCount;
    pages_.Insert(page);
    if (!is_chunk_queued_[chunk_index]) chunk_indices_.push_back(chunk_index);
    is_chunk_queued_[chunk_index] = true;
  }

  // Removes `max_count` pages, or all: first those in `first_range`, and then the oldest. Blocks
  // are filled across chunks because relays space a stream evenly only if its blocks have equal
  // sizes.
  PageList Pop(size_t max_count, PageRange first_range = {}) {
    PageList pages;
    MovePages(first_range, max_count, pages);
    while (pages.size() < max_count && !chunk_indices_.empty()) {
      MovePages(GetChunkRange(chunk_indices_.front()), max_count, pages);
      if (pages.size() == max_count) break;
      is_chunk_queued_[chunk_indices_.front()] = false;
      chunk_indices_.pop_front();
    }
    std::ranges::sort(pages);
    return pages;
  }

  void Erase(PageIndex page) { pages_.Erase(page); }
  bool Contains(PageIndex page) const { return pages_.Contains(page); }
  bool IsEmpty() const { return pages_.GetSize() == 0; }
  const PageBitmap& GetPages() const { return pages_; }

 private:
  void MovePages(PageRange range, size_t max_count, PageList& pages) {
    for (const PageIndex page : pages_.ListPages(range, max_count - pages.size())) {
      pages_.Erase(page);
      pages.push_back(page);
    }
  }

  PageBitmap pages_;
  std::deque<uint64_t> chunk_indices_;
  std::vector<bool> is_chunk_queued_;
};

}  // namespace flockfork
