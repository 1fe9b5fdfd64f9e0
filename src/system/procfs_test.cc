#include "system/procfs.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace flockfork {
namespace {

TEST(ProcfsTest, FindFieldMatchesOnlyAWholeKey) {
  constexpr absl::string_view kStatus = "PidMax:\t9\nPid:\t 70 \nNSpid:\t70\t3\n";
  EXPECT_EQ(FindField(kStatus, "Pid"), "70");
  EXPECT_EQ(FindField(kStatus, "NS"), "");
  EXPECT_EQ(ParseInnerTid(kStatus), 3);
}

TEST(ProcfsTest, ReadMappingsReportsRangeProtectionAndFlags) {
  void* address = mmap(nullptr, kPageSize, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_EQ(madvise(address, kPageSize, MADV_DONTFORK), 0);
  const auto mappings = ReadMappings(getpid(), "smaps");
  munmap(address, kPageSize);

  ASSERT_TRUE(mappings.ok()) << mappings.status();
  const auto mapping = std::ranges::find_if(*mappings, [&](const ProcMapping& candidate) {
    return candidate.range.address == reinterpret_cast<uint64_t>(address);
  });
  ASSERT_NE(mapping, mappings->end());
  EXPECT_EQ(mapping->range.size_bytes, kPageSize);
  EXPECT_EQ(mapping->protection, PROT_READ);
  EXPECT_TRUE(mapping->is_shared);
  EXPECT_TRUE(mapping->HasFlag("dc"));
  EXPECT_FALSE(mapping->HasFlag("wf"));
}

}  // namespace
}  // namespace flockfork
