#pragma once

#include <algorithm>
#include <atomic>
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

// A set of image pages, one bit each. Thread-safe; an operation on a range is not atomic as a
// whole. Contains, GetWord, ListPages and Erase of one page accept any page. Other pages must be
// below the constructor's `page_count`, rounded up to a huge page.
class PageSet {
 public:
  static constexpr uint64_t kWordBits = 64;

  explicit PageSet(uint64_t page_count, std::span<const PageRange> ranges = {})
      : words_(RoundUp(page_count, kPagesPerHugePage) / kWordBits) {
    for (const PageRange& range : ranges) Insert(range);
  }
  PageSet(const PageSet& other) : words_(other.words_.size()) {
    std::ranges::transform(other.words_, words_.begin(), [](auto& word) { return word.load(); });
    size_ = static_cast<int64_t>(Count({0, words_.size() * kWordBits}));
  }

  bool Contains(PageIndex page) const {
    return (GetWord(page / kWordBits) >> page % kWordBits) & 1;
  }

  // The members from `word_index` * kWordBits on, lowest page in the lowest bit.
  uint64_t GetWord(uint64_t word_index) const {
    return word_index < words_.size() ? words_[word_index].load() : 0;
  }

  // Exact unless another thread is changing the set.
  uint64_t GetSize() const { return std::max<int64_t>(0, size_); }

  // Returns whether `page` was absent.
  bool Insert(PageIndex page) { return !Contains(page) && Insert(PageRange{page, 1}) > 0; }

  // Returns whether `page` was present.
  bool Erase(PageIndex page) { return Contains(page) && Erase(PageRange{page, 1}) > 0; }

  // Returns the number of pages that were absent.
  uint64_t Insert(PageRange range) {
    const uint64_t count = SumOverWords(range, [&](size_t index, uint64_t mask) {
      return std::popcount(~words_[index].fetch_or(mask) & mask);
    });
    size_ += static_cast<int64_t>(count);
    return count;
  }

  // Returns the number of pages that were present.
  uint64_t Erase(PageRange range) {
    const uint64_t count = SumOverWords(range, [&](size_t index, uint64_t mask) {
      return std::popcount(words_[index].fetch_and(~mask) & mask);
    });
    size_ -= static_cast<int64_t>(count);
    return count;
  }

  uint64_t Count(PageRange range) const {
    return SumOverWords(
        range, [&](size_t index, uint64_t mask) { return std::popcount(words_[index] & mask); });
  }

  // Returns the maximal runs of members, in ascending order.
  std::vector<PageRange> ListRuns() const {
    std::vector<PageRange> runs;
    for (PageIndex page = 0; page < words_.size() * kWordBits;) {
      const uint64_t word = words_[page / kWordBits] >> page % kWordBits;
      const uint64_t count = std::countr_one(word);
      if (count == 0) {
        page = word == 0 ? RoundUp(page + 1, kWordBits) : page + std::countr_zero(word);
        continue;
      }
      if (runs.empty() || runs.back().GetEnd() != page) runs.push_back({page, 0});
      runs.back().page_count += count;
      page += count;
    }
    return runs;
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
  template <typename Function>
  static uint64_t SumOverWords(PageRange range, Function function) {
    uint64_t sum = 0;
    ForEachWordMask(range, [&](size_t index, uint64_t mask) { sum += function(index, mask); });
    return sum;
  }

  std::vector<std::atomic<uint64_t>> words_;
  std::atomic<int64_t> size_ = 0;
};

}  // namespace flockfork
