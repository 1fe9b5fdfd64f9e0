#include <gmock/gmock.h>
#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/page.h"
#include "base/unique_fd.h"
#include "flockfork.h"

namespace flockfork {
namespace {

constexpr size_t kRegionBytes = 16 * kPageSize;
constexpr char kFileByte = 'f';
constexpr char kMemoryByte = 'm';

class DiscardMemoryTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::vector<char> contents(kRegionBytes, kFileByte);
    ASSERT_EQ(write(file_.Get(), contents.data(), contents.size()), kRegionBytes);
    void* address =
        mmap(nullptr, kRegionBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ASSERT_NE(address, MAP_FAILED);
    region_ = {static_cast<char*>(address), kRegionBytes};
  }
  void TearDown() override { munmap(region_.data(), region_.size()); }

  void ReplacePages(size_t first_page, size_t page_count, int flags) {
    const size_t offset = first_page * kPageSize;
    ASSERT_NE(mmap(&region_[offset], page_count * kPageSize, PROT_READ | PROT_WRITE,
                   flags | MAP_FIXED, file_.Get(), static_cast<off_t>(offset)),
              MAP_FAILED);
  }

  void ExpectDiscardEqualsMemset(size_t offset, size_t size) {
    std::ranges::fill(region_, kMemoryByte);
    std::vector<char> expected(region_.begin(), region_.end());
    std::fill_n(&expected[offset], size, 0);
    ASSERT_EQ(ff_discard_memory(&region_[offset], size), 0) << ff_get_last_error();
    EXPECT_TRUE(std::ranges::equal(region_, expected)) << "offset=" << offset << " size=" << size;
  }

  void ExpectDiscardEqualsMemsetAtEveryAlignment() {
    for (const size_t offset : {size_t{0}, size_t{1}, kPageSize - 1, kPageSize}) {
      for (const size_t size :
           {size_t{0}, size_t{1}, kPageSize, 2 * kPageSize, 14 * kPageSize + 7}) {
        ExpectDiscardEqualsMemset(offset, size);
      }
    }
  }

  UniqueFd file_{memfd_create("hints_test", MFD_CLOEXEC)};
  std::span<char> region_;
};

TEST_F(DiscardMemoryTest, ZeroesAnonymousMemory) { ExpectDiscardEqualsMemsetAtEveryAlignment(); }

TEST_F(DiscardMemoryTest, ZeroesAPrivateFileMappingAndKeepsTheFile) {
  ReplacePages(0, 16, MAP_PRIVATE);
  ExpectDiscardEqualsMemsetAtEveryAlignment();
  char file_byte = 0;
  ASSERT_EQ(pread(file_.Get(), &file_byte, 1, 2 * kPageSize), 1);
  EXPECT_EQ(file_byte, kFileByte);
}

TEST_F(DiscardMemoryTest, ZeroesARangeThatSpansEveryKindOfMapping) {
  ReplacePages(3, 2, MAP_PRIVATE);
  ReplacePages(5, 4, MAP_SHARED);
  ReplacePages(10, 3, MAP_SHARED | MAP_ANONYMOUS);
  ExpectDiscardEqualsMemsetAtEveryAlignment();
}

TEST_F(DiscardMemoryTest, HintsRefuseARangeWithAHoleAndChangeNothing) {
  std::ranges::fill(region_, kMemoryByte);
  munmap(&region_[4 * kPageSize], kPageSize);
  EXPECT_EQ(ff_discard_memory(region_.data(), region_.size()), -EFAULT);
  EXPECT_THAT(ff_get_last_error(), testing::HasSubstr("size=65536 is not entirely mapped"));
  EXPECT_EQ(ff_mark_scratch(region_.data(), region_.size()), -EFAULT);
  EXPECT_EQ(ff_prefetch_memory(region_.data(), SIZE_MAX), -EFAULT);
  EXPECT_EQ(region_[0], kMemoryByte);
}

}  // namespace
}  // namespace flockfork
