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
// whole. Contains, GetWord, FindRunEnd, ListPages and Erase of one page accept any page. Other
// pages must be below the constructor's `page_count`, rounded up to a huge page.
class PageSet {
 public:
  static constexpr uint64_t kWordBits = 64;

  explicit PageSet(uint64_t page_count, std::span<const PageRange> ranges = {})
      : words_(RoundUp(page_count, kPagesPerHugePage) / kWordBits) {
    for (const PageRange& range : ranges) InsertUnshared(range);
  }
  PageSet(const PageSet& other) : words_(other.words_.size()) {
    for (auto word = words_.begin(); const uint64_t value : other.words_) {
      word++->store(value, std::memory_order_relaxed);
    }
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
      return CountBits(~words_[index].fetch_or(mask) & mask);
    });
    size_ += static_cast<int64_t>(count);
    return count;
  }

  // The same, and several times faster, for a set that no other thread uses yet.
  uint64_t InsertUnshared(PageRange range) {
    const uint64_t count =
        SumOverWords(range, [words = words_.data()](size_t index, uint64_t mask) {
          const uint64_t word = words[index].load(std::memory_order_relaxed);
          words[index].store(word | mask, std::memory_order_relaxed);
          return CountBits(~word & mask);
        });
    size_ += static_cast<int64_t>(count);
    return count;
  }

  // Returns the number of pages that were present.
  uint64_t Erase(PageRange range) {
    const uint64_t count = SumOverWords(range, [&](size_t index, uint64_t mask) {
      return CountBits(words_[index].fetch_and(~mask) & mask);
    });
    size_ -= static_cast<int64_t>(count);
    return count;
  }

  uint64_t Count(PageRange range) const {
    return SumOverWords(
        range, [&](size_t index, uint64_t mask) { return CountBits(words_[index] & mask); });
  }

  // Returns the first page of `range` whose membership is not `is_member`, or else its end.
  PageIndex FindRunEnd(PageRange range, bool is_member) const {
    const uint64_t uniform_word = is_member ? UINT64_MAX : 0;
    uint64_t mask = UINT64_MAX << range.first_page % kWordBits;
    for (uint64_t index = range.first_page / kWordBits; index * kWordBits < range.GetEnd();
         ++index) {
      if (const uint64_t differences = (GetWord(index) ^ uniform_word) & mask; differences != 0) {
        return std::min(index * kWordBits + std::countr_zero(differences), range.GetEnd());
      }
      mask = UINT64_MAX;
    }
    return range.GetEnd();
  }

  // Returns the maximal runs of members, in ascending order.
  std::vector<PageRange> ListRuns() const {
    std::vector<PageRange> runs;
    const PageIndex end = words_.size() * kWordBits;
    for (PageIndex page = 0; (page = FindRunEnd({page, end - page}, /*is_member=*/false)) < end;
         page = runs.back().GetEnd()) {
      runs.push_back({page, FindRunEnd({page + 1, end - page - 1}, /*is_member=*/true) - page});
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
  // Baseline x86-64 has no instruction for this, and most words are uniform.
  static uint64_t CountBits(uint64_t word) {
    return word == 0 || word == UINT64_MAX ? word & kWordBits : std::popcount(word);
  }

  template <typename Function>
  static uint64_t SumOverWords(PageRange range, Function function) {
    if (range.page_count == 0) return 0;
    const PageIndex last_page = range.GetEnd() - 1;
    uint64_t sum = 0;
    uint64_t mask = UINT64_MAX << range.first_page % kWordBits;
    for (size_t index = range.first_page / kWordBits; index < last_page / kWordBits; ++index) {
      sum += function(index, mask);
      mask = UINT64_MAX;
    }
    return sum + function(last_page / kWordBits,
                          mask & UINT64_MAX >> (kWordBits - 1 - last_page % kWordBits));
  }

  std::vector<std::atomic<uint64_t>> words_;
  std::atomic<int64_t> size_ = 0;
};

}  // namespace flockfork
