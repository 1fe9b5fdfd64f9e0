#include "checkpoint/memory/memory_layout.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

namespace flockfork {
namespace {

// Returns whether MADV_DONTNEED in a clone brings back the bytes of a private mapping of `name`.
bool IsDescribedAsFile(const std::string& name) {
  const UniqueFd file(memfd_create("contents", MFD_CLOEXEC));
  FF_CHECK(ftruncate(file.Get(), kHugePageSize) == 0);
  GuestMapping mapping{{.range = {kHugePageSize, kHugePageSize}, .name = name}};
  mapping.file = SourceFile::Open(file.Get(), name).value();
  FrozenImage image;
  proto::Descriptor descriptor;
  DescribeMemory({&mapping, 1}, /*snapshot=*/nullptr, RangeSet(), RangeSet(), image, descriptor);
  const bool is_file_backed = image.GetLayout().memory_extents(0).is_file_backed();
  EXPECT_EQ(descriptor.mappings(0).is_file_backed(), is_file_backed);
  return is_file_backed;
}

// A test cannot reserve hugetlbfs pages without changing the host, so it uses the kernel's name.
TEST(MemoryLayoutTest, AnonymousHugetlbMemoryIsNotAFileMapping) {
  EXPECT_TRUE(IsDescribedAsFile("/data/index"));
  EXPECT_FALSE(IsDescribedAsFile("/anon_hugepage (deleted)"));
}

TEST(UntouchedRangesTest, CountIsLimited) {
  constexpr size_t kMaxRangeCount = size_t{1} << 18;
  constexpr uint64_t kStrideBytes = 5 * kPageSize;
  constexpr uint64_t kTableBytes = (kMaxRangeCount + 100) * kStrideBytes;
  void* const table =
      mmap(nullptr, kTableBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(table, MAP_FAILED);
  GuestMapping mapping;
  mapping.range = {reinterpret_cast<uint64_t>(table), kTableBytes};
  std::vector<AddressRange> unfetched_ranges;
  for (uint64_t offset = 0; offset < kTableBytes; offset += kStrideBytes) {
    unfetched_ranges.push_back({mapping.range.address + offset, kPageSize});
  }
  const auto ranges =
      FindUntouchedRanges({&mapping, 1}, getpid(), RangeSet(std::move(unfetched_ranges)));
  munmap(table, kTableBytes);
  ASSERT_EQ(ranges.status(), absl::OkStatus());
  EXPECT_EQ(ranges->GetRanges().size(), kMaxRangeCount);
}

}  // namespace
}  // namespace flockfork
