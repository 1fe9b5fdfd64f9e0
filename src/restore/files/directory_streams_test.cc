#include "restore/files/directory_streams.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "base/test_support.h"
#include "checkpoint/files/directory_stream.h"
#include "process/directory_entries.h"

namespace flockfork {
namespace {

class DirectoryStreamsTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 20; ++index) std::ofstream(GetPath(index));
    const UniqueFd parent_fd = OpenDirectory();
    int read_count = 0;
    ASSERT_TRUE(VisitDirectoryEntries(parent_fd.Get(), [&](const DirectoryEntry& entry) {
      file_.set_offset(entry.next_offset);
      return ++read_count < 10;
    }));
    const auto offset = static_cast<int64_t>(file_.offset());
    *file_.mutable_directory_stream() = DescribeDirectoryStream(parent_fd.Get(), offset);
    lseek(parent_fd.Get(), offset, SEEK_SET);
    remaining_names_ = ReadNames(parent_fd.Get());
  }

  std::filesystem::path GetPath(int index) const {
    return directory_.GetPath() / std::to_string(index);
  }
  UniqueFd OpenDirectory() const {
    return UniqueFd(open(directory_.GetPath().c_str(), O_RDONLY | O_CLOEXEC));
  }
  static std::set<std::string> ReadNames(int fd) {
    std::set<std::string> names;
    VisitDirectoryEntries(fd, [&](const DirectoryEntry& entry) {
      if (!entry.IsDotEntry()) names.emplace(entry.name);
      return true;
    });
    return names;
  }

  TemporaryDirectory directory_;
  proto::OpenFile file_;
  std::set<std::string> remaining_names_;
  DirectoryStreams streams_;
};

TEST_F(DirectoryStreamsTest, OffsetFollowsFromTheRemainingNames) {
  const UniqueFd fd = OpenDirectory();
  file_.set_offset(1);
  EXPECT_OK(streams_.RestoreOffset(fd.Get(), file_, /*is_private=*/true));
  EXPECT_EQ(ReadNames(fd.Get()), remaining_names_);
  EXPECT_OK(streams_.CheckUse());
}

TEST_F(DirectoryStreamsTest, OtherEntriesFailOnlyAUse) {
  remove(directory_.GetPath() / *remaining_names_.begin());
  const UniqueFd fd = OpenDirectory();
  EXPECT_OK(streams_.RestoreOffset(fd.Get(), file_, /*is_private=*/true));
  EXPECT_OK(streams_.CheckUse());
  ReadNames(fd.Get());
  EXPECT_FALSE(streams_.CheckUse().ok());
  lseek(fd.Get(), 0, SEEK_SET);
  EXPECT_FALSE(streams_.CheckUse().ok());
}

}  // namespace
}  // namespace flockfork
