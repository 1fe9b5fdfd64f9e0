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

 private:
  static constexpr uint64_t kWordBits = 64;

  template <typename Function>
  static uint64_t SumOverWords(PageRange range, Function function) {
    uint64_t sum = 0;
    for (PageIndex page = range.first_page; page < range.GetEnd();) {
      const uint64_t bit_count = std::min(kWordBits - page % kWordBits, range.GetEnd() - page);
      sum +=
          function(page / kWordBits, ~uint64_t{0} >> (kWordBits - bit_count) << page % kWordBits);
      page += bit_count;
    }
    return sum;
  }

  std::vector<std::atomic<uint64_t>> words_;
};

}  // namespace flockfork
