#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/page.h"
#include "seeded_random.h"

namespace flockfork::bench {

using Page = std::array<uint64_t, kPageSize / sizeof(uint64_t)>;

// Seeded page contents that cost one multiplication per word to generate or to verify. No two
// pages, versions or seeds share content.
class PagePattern {
 public:
  // If `is_compressible`, half of the bytes are zero. Otherwise LZ4 and zstd gain nothing.
  explicit PagePattern(uint64_t seed, bool is_compressible = false) : seed_(seed) {
    align::SeededRandom random(seed);
    for (size_t index = 0; index < factors_.size(); ++index) {
      factors_[index] = is_compressible && index % 16 >= 8 ? 0 : random.GenerateBits() | 1;
    }
  }

  void FillPage(Page& page, PageIndex page_index, uint64_t version = 0) const {
    const uint64_t key = GetPageKey(page_index, version);
    for (size_t index = 0; index < page.size(); ++index) page[index] = factors_[index] * key;
  }

  bool IsPageCorrect(const Page& page, PageIndex page_index, uint64_t version = 0) const {
    const uint64_t key = GetPageKey(page_index, version);
    uint64_t difference = 0;
    for (size_t index = 0; index < page.size(); ++index) {
      difference |= page[index] ^ (factors_[index] * key);
    }
    return difference == 0;
  }

 private:
  uint64_t GetPageKey(PageIndex page_index, uint64_t version) const {
    return align::SeededRandom(seed_, version << 40 | page_index).GenerateBits() | 1;
  }

  uint64_t seed_;
  Page factors_{};
};

}  // namespace flockfork::bench
