#include "checkpoint/page_map.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "checkpoint/byte_source.h"

namespace flockfork {
namespace {

TEST(PageMapTest, BothMethodsFindExactlyTheTouchedPages) {
  constexpr size_t kPageCount = 6000;  // More ranges and entries than one call returns.
  const auto memory = CopiedBytes::Allocate(kPageCount * kPageSize).value();
  const std::span<std::byte> bytes = memory->GetBytes();
  madvise(bytes.data(), bytes.size(), MADV_NOHUGEPAGE);
  const AddressRange range{reinterpret_cast<uint64_t>(bytes.data()), bytes.size()};
  std::vector<AddressRange> expected;
  for (size_t offset = kPageSize; offset < bytes.size(); offset += 3 * kPageSize) {
    bytes[offset] = bytes[offset + kPageSize] = std::byte{1};
    expected.push_back({range.address + offset, 2 * kPageSize});
  }
  madvise(bytes.data(), bytes.size(), MADV_PAGEOUT);  // With swap, the pages are no longer present.

  const PageMap page_map = PageMap::Open(getpid()).value();
  EXPECT_EQ(page_map.FindPopulatedRanges(range).value(), expected);
  EXPECT_EQ(page_map.ReadPopulatedRanges(range).value(), expected);
}

}  // namespace
}  // namespace flockfork
