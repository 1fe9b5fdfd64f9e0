#include "restore/served_file_system.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>

#include "base/test_support.h"

namespace flockfork {
namespace {

class LostPageSource : public PageSource {
 public:
  absl::Status ReadPages(PageIndex /*first_page*/, std::span<std::byte> /*destination*/) override {
    ++read_count;
    return absl::UnavailableError("page source lost");
  }

  std::atomic<int> read_count = 0;
};

TEST(ServedFileSystemTest, WaitsOnlyOnceForALostSource) {
  std::vector<char> bytes(8 << 20);
  proto::Descriptor descriptor;
  descriptor.add_open_files()->mutable_regular_file()->mutable_contents()->set_size_bytes(
      bytes.size());
  const auto source = std::make_shared<LostPageSource>();
  const auto file_system =
      GetValue(ServedFileSystem::Mount(descriptor, source, [](const absl::Status&) {}));
  const UniqueFd file = GetValue(file_system->OpenFile(0));
  EXPECT_EQ(read(file.Get(), bytes.data(), bytes.size()), -1);
  EXPECT_EQ(source->read_count, 1);
}

}  // namespace
}  // namespace flockfork
