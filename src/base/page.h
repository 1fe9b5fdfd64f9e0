// Units of guest memory and of the image.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace flockfork {

inline constexpr size_t kPageSize = 4096;
inline constexpr size_t kHugePageSize = size_t{2} << 20;
inline constexpr size_t kPagesPerHugePage = kHugePageSize / kPageSize;

// Pages of memory and of served files in one image, padding included: 1 TiB.
inline constexpr uint64_t kMaxImagePageCount = uint64_t{1} << 28;
// The end of user addresses with four-level page tables.
inline constexpr uint64_t kUserAddressLimit = (uint64_t{1} << 47) - kPageSize;

// Index of a page in a generation's image.
using PageIndex = uint64_t;

struct PageRange {
  PageIndex first_page = 0;
  uint64_t page_count = 0;

  PageIndex GetEnd() const { return first_page + page_count; }
  bool operator==(const PageRange&) const = default;
};

// Guest virtual addresses [address, address + size_bytes).
struct AddressRange {
  uint64_t address = 0;
  uint64_t size_bytes = 0;

  uint64_t GetEnd() const { return address + size_bytes; }
  bool operator==(const AddressRange&) const = default;
};

constexpr uint64_t RoundDown(uint64_t value, uint64_t unit) { return value - value % unit; }
constexpr uint64_t RoundUp(uint64_t value, uint64_t unit) {
  return RoundDown(value + unit - 1, unit);
}

// Calls `function(size_t word_index, uint64_t mask)` for each 64-bit word that `range` overlaps in
// a bitmap of pages.
template <typename Function>
void ForEachWordMask(PageRange range, Function function) {
  constexpr uint64_t kWordBits = 64;
  for (PageIndex page = range.first_page; page < range.GetEnd();) {
    const uint64_t bit_count = std::min(kWordBits - page % kWordBits, range.GetEnd() - page);
    function(page / kWordBits, ~uint64_t{0} >> (kWordBits - bit_count) << page % kWordBits);
    page += bit_count;
  }
}

}  // namespace flockfork
