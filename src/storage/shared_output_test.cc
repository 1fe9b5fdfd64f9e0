#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/test_support.h"
#include "base/text_file.h"
#include "storage/destination.h"

namespace flockfork {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class SharedOutputTest : public ::testing::Test {
 protected:
  proto::PartReceipt WriteText(const proto::Destination& destination, uint32_t part_index,
                               const std::string& text) {
    return GetValue(WritePart(destination, part_index, part_index * text.size(), text, {}));
  }

  absl::Status CommitParts(const proto::Destination& destination,
                           const std::vector<proto::PartReceipt>& parts,
                           const OutputIndex& index = {}) {
    return CommitDestination(destination, parts, index, {});
  }

  std::set<std::string> ListNames() const {
    std::set<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(directory_.GetPath())) {
      names.insert(entry.path().filename());
    }
    return names;
  }

  // Returns the descriptor of a writer that is paused just before its write.
  UniqueFd PauseWriter(const proto::Destination& destination) {
    const std::string& directory = destination.shared_file().staging_directory().path();
    lease_.Reset(open((directory + "/lease.0").c_str(), O_RDONLY | O_CLOEXEC));
    struct flock lock {
      .l_type = F_RDLCK
    };
    EXPECT_EQ(fcntl(lease_.Get(), F_OFD_SETLK, &lock), 0);
    return UniqueFd(open((directory + "/data.0").c_str(), O_WRONLY | O_CLOEXEC));
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath() / "out.sam";
  UniqueFd lease_;
};

TEST_F(SharedOutputTest, ReplacesFileAndIndexesOnlyAtCommit) {
  ASSERT_OK(WriteTextFile(path_, "old", 0600));
  ASSERT_OK(WriteTextFile(path_ + ".csi", "old"));
  const proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  const proto::PartReceipt second = WriteText(destination, 1, "def");
  const proto::PartReceipt first = WriteText(destination, 0, "abc");
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "old");
  ASSERT_OK(CommitParts(destination, {first, second}, {".bai", "index"}));
  EXPECT_OK(AbortDestination(destination, {}));
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "abcdef");
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0600});
  EXPECT_THAT(ListNames(), ElementsAre("out.sam", "out.sam.bai"));
  EXPECT_FALSE(WritePart(destination, 0, 0, "xyz", {}).ok());
}

TEST_F(SharedOutputTest, AbortLeavesNothing) {
  const proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  const proto::PartReceipt part = WriteText(destination, 0, "abc");
  ASSERT_OK(AbortDestination(destination, {}));
  EXPECT_FALSE(WritePart(destination, 0, 0, "abc", {}).ok());
  EXPECT_TRUE(absl::IsAborted(CommitParts(destination, {part})));
  EXPECT_THAT(ListNames(), ElementsAre());
}

TEST_F(SharedOutputTest, RefusesFileWithHardLink) {
  ASSERT_OK(WriteTextFile(path_, "old"));
  std::filesystem::create_hard_link(path_, path_ + ".link");
  EXPECT_THAT(BeginDestination(path_, {}, {}).status().ToString(), HasSubstr("hard links"));
  EXPECT_THAT(ListNames(), ElementsAre("out.sam", "out.sam.link"));
}

TEST_F(SharedOutputTest, ChecksFormatOfFirstPart) {
  const proto::Destination destination = GetValue(BeginDestination(path_ + ".bz2", {}, {}));
  EXPECT_TRUE(absl::IsInvalidArgument(WritePart(destination, 0, 0, "text", {}).status()));
  EXPECT_OK(CommitParts(destination, {WriteText(destination, 0, "BZh9")}));
}

TEST_F(SharedOutputTest, ResumedWriterCannotChangePublishedFile) {
  const proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  const UniqueFd paused_fd = PauseWriter(destination);
  ASSERT_OK(CommitParts(destination, {WriteText(destination, 0, "abc")}));
  ASSERT_EQ(write(paused_fd.Get(), "late", 4), 4);
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "abc");
}

TEST_F(SharedOutputTest, WriterWithoutVisibleLockCannotChangePublishedFile) {
  const proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  const std::string& directory = destination.shared_file().staging_directory().path();
  const UniqueFd paused_fd(open((directory + "/data.0").c_str(), O_WRONLY | O_CLOEXEC));
  ASSERT_OK(WriteTextFile(directory + "/writers.0/marker", ""));
  ASSERT_OK(CommitParts(destination, {WriteText(destination, 0, "abc")}));
  ASSERT_EQ(write(paused_fd.Get(), "late", 4), 4);
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "abc");
}

TEST_F(SharedOutputTest, WriterOfAnotherHostNeedsItsMarker) {
  proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  proto::SharedPath& directory = *destination.mutable_shared_file()->mutable_staging_directory();
  directory.set_boot_id("another machine");
  ASSERT_TRUE(std::filesystem::remove(directory.path() + "/writers.0"));
  EXPECT_FALSE(WritePart(destination, 0, 0, "abc", {}).ok());
}

TEST_F(SharedOutputTest, FenceRecognizesCommitByCopy) {
  proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  const UniqueFd paused_fd = PauseWriter(destination);
  const proto::PartReceipt part = WriteText(destination, 0, "abc");
  ASSERT_OK(SealDestination(destination));
  EXPECT_FALSE(WritePart(destination, 0, 0, "xyz", {}).ok());
  ASSERT_OK(CommitParts(destination, {part}));
  ASSERT_EQ(write(paused_fd.Get(), "late", 4), 4);
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "abc");
  EXPECT_TRUE(GetValue(FenceDestination(destination, {})));
}

TEST_F(SharedOutputTest, FenceExcludesWritesAndCommit) {
  const proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  const proto::PartReceipt part = WriteText(destination, 0, "abc");
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(GetValue(FenceDestination(destination, {})));
  EXPECT_FALSE(WritePart(destination, 0, 0, "xyz", {}).ok());
  EXPECT_TRUE(absl::IsAborted(CommitParts(destination, {part})));
  EXPECT_THAT(ListNames(), ElementsAre());
}

TEST_F(SharedOutputTest, FenceFailsIfStagingDirectoryIsUnreadable) {
  const proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  const std::string& directory = destination.shared_file().staging_directory().path();
  std::filesystem::remove_all(directory);
  std::filesystem::create_symlink(directory, directory);
  EXPECT_TRUE(IsHostStorageError(FenceDestination(destination, {}).status()));
}

TEST_F(SharedOutputTest, InodeWithoutBirthTimeNeedsEqualModificationTime) {
  proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  ASSERT_OK(CommitParts(destination, {WriteText(destination, 0, "abc")}));
  destination.mutable_shared_file()->set_modification_time_ns(1);
  EXPECT_FALSE(GetValue(FenceDestination(destination, {})));
}

TEST_F(SharedOutputTest, OtherFileSystemIsHostError) {
  proto::Destination destination = GetValue(BeginDestination(path_, {}, {}));
  proto::SharedPath& path = *destination.mutable_shared_file()->mutable_staging_directory();
  path.set_boot_id("another machine");
  path.set_file_system_type("lustre");
  EXPECT_TRUE(IsHostStorageError(WritePart(destination, 0, 0, "abc", {}).status()));
}

}  // namespace
}  // namespace flockfork
