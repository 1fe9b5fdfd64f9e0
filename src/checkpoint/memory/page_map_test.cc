#include "checkpoint/memory/page_map.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <span>

namespace flockfork {
namespace {

TEST(PageMapTest, BothMethodsFindExactlyTheTouchedPages) {
  constexpr size_t kPageCount = 6000;  // More ranges and entries than one call returns.
  void* memory = mmap(nullptr, kPageCount * kPageSize, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const std::span bytes(static_cast<std::byte*>(memory), kPageCount * kPageSize);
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
  munmap(memory, bytes.size());
}

}  // namespace
}  // namespace flockfork
