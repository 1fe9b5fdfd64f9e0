#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/page.h"
#include "base/test_support.h"
#include "base/unique_fd.h"
#include "genomics/lanes/lane_file.h"

namespace flockfork {
namespace {

TEST(CheckedFileReaderTest, WriteThroughADirtyMappingBeforeTheFirstReadIsNoticed) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath() / "lane";
  const UniqueFd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  ASSERT_EQ(ftruncate(file.Get(), kPageSize), 0);
  void* const mapping = mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  *static_cast<volatile char*>(mapping) = 'A';
  const timespec earlier_times[2] = {{.tv_sec = 1}, {.tv_sec = 1}};
  ASSERT_EQ(futimens(file.Get(), earlier_times), 0);

  const std::unique_ptr<LaneFile> lane = GetValue(OpenRegularLane(path));
  *static_cast<volatile char*>(mapping) = 'N';
  char byte = 0;
  EXPECT_FALSE(lane->ReadRange(0, std::span(&byte, 1)).ok());
  munmap(mapping, kPageSize);
}

}  // namespace
}  // namespace flockfork
