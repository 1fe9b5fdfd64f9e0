#pragma once

#include <deque>
#include <vector>

#include "transport/bytes.h"
#include "transport/page_bitmap.h"
#include "transport/prefetch_policy.h"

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

  // Removes up to `max_count` pages of the oldest chunk. Returns none only if the queue is empty.
  PageList Pop(size_t max_count) {
    for (; !chunk_indices_.empty(); chunk_indices_.pop_front()) {
      PageList pages = PopFrom(chunk_indices_.front() * kChunkPageCount, max_count);
      if (!pages.empty()) return pages;
      is_chunk_queued_[chunk_indices_.front()] = false;
    }
    return {};
  }

  // Removes up to `max_count` pages between `first_page` and the end of its chunk.
  PageList PopFrom(PageIndex first_page, size_t max_count) {
    PageList pages =
        pages_.ListPages({first_page, kChunkPageCount - first_page % kChunkPageCount}, max_count);
    for (const PageIndex page : pages) pages_.Erase(page);
    return pages;
  }

  void Erase(PageIndex page) { pages_.Erase(page); }
  bool Contains(PageIndex page) const { return pages_.Contains(page); }
  bool IsEmpty() const { return pages_.GetSize() == 0; }
  const PageBitmap& GetPages() const { return pages_; }

 private:
  PageBitmap pages_;
  std::deque<uint64_t> chunk_indices_;
  std::vector<bool> is_chunk_queued_;
};

}  // namespace flockfork
