#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/page.h"

namespace flockfork {

// Page indices in ascending order.
using PageList = std::vector<PageIndex>;

// Calls `function(PageRange run, size_t list_index)` for each run of consecutive `pages`.
template <typename Function>
void ForEachRun(std::span<const PageIndex> pages, Function function) {
  for (size_t begin = 0, end = 0; begin < pages.size(); begin = end) {
    for (end = begin + 1; end < pages.size() && pages[end] == pages[end - 1] + 1;) ++end;
    function(PageRange{pages[begin], end - begin}, begin);
  }
}

// A set of the pages of an image. Pages outside the image are never members.
class PageBitmap {
 public:
  static constexpr uint64_t kWordBits = 64;

  explicit PageBitmap(uint64_t page_count, std::span<const PageRange> ranges = {})
      : words_(RoundUp(page_count, kWordBits) / kWordBits) {
    for (const PageRange& range : ranges) {
      ForEachWordMask(range, [&](size_t index, uint64_t mask) {
        size_ += std::popcount(mask & ~words_[index]);
        words_[index] |= mask;
      });
    }
  }

  bool Contains(PageIndex page) const {
    return ((GetWord(page / kWordBits) >> (page % kWordBits)) & 1) != 0;
  }

  // Returns false if `page`, which must be inside the image, was a member already.
  bool Insert(PageIndex page) {
    if (Contains(page)) return false;
    words_[page / kWordBits] |= uint64_t{1} << (page % kWordBits);
    ++size_;
    return true;
  }

  // Returns false if `page` was not a member.
  bool Erase(PageIndex page) {
    if (!Contains(page)) return false;
    words_[page / kWordBits] &= ~(uint64_t{1} << (page % kWordBits));
    --size_;
    return true;
  }

  uint64_t GetSize() const { return size_; }

  // The members from `word_index` * kWordBits on, lowest page in the lowest bit.
  uint64_t GetWord(uint64_t word_index) const {
    return word_index < words_.size() ? words_[word_index] : 0;
  }

  // The lowest `max_count` members in `range`.
  PageList ListPages(PageRange range, size_t max_count) const {
    PageList pages;
    for (PageIndex page = range.first_page; page < range.GetEnd() && pages.size() < max_count;) {
      const uint64_t word = GetWord(page / kWordBits) >> (page % kWordBits);
      if ((word & 1) != 0) {
        pages.push_back(page++);
      } else {
        page = word == 0 ? RoundUp(page + 1, kWordBits) : page + std::countr_zero(word);
      }
    }
    return pages;
  }

 private:
  std::vector<uint64_t> words_;
  uint64_t size_ = 0;
};

}  // namespace flockfork
