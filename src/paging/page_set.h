#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/page.h"

namespace flockfork {

// A set of image pages, one bit each. Thread-safe; an operation on a range is not atomic as a
// whole. Every page must be below the constructor's `page_count`, rounded up to a huge page.
class PageSet {
 public:
  explicit PageSet(uint64_t page_count)
      : words_(RoundUp(page_count, kPagesPerHugePage) / kWordBits) {}
  PageSet(const PageSet& other) : words_(other.words_.size()) {
    std::ranges::transform(other.words_, words_.begin(), [](auto& word) { return word.load(); });
  }

  bool Contains(PageIndex page) const { return (words_[page / kWordBits] >> page % kWordBits) & 1; }

  // Returns the number of pages that were absent.
  uint64_t Insert(PageRange range) {
    return SumOverWords(range, [&](size_t index, uint64_t mask) {
      return std::popcount(~words_[index].fetch_or(mask) & mask);
    });
  }

  // Returns the number of pages that were present.
  uint64_t Erase(PageRange range) {
    return SumOverWords(range, [&](size_t index, uint64_t mask) {
      return std::popcount(words_[index].fetch_and(~mask) & mask);
    });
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

 private:
  static constexpr uint64_t kWordBits = 64;

  template <typename Function>
  static uint64_t SumOverWords(PageRange range, Function function) {
    uint64_t sum = 0;
    ForEachWordMask(range, [&](size_t index, uint64_t mask) { sum += function(index, mask); });
    return sum;
  }

  std::vector<std::atomic<uint64_t>> words_;
};

}  // namespace flockfork
