#include "output/output_file.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/fsuid.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <thread>

#include "base/test_support.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

TEST(OutputFileTest, TextInAPipeIsNotOverwrittenByLaterBuffers) {
  std::array<int, 2> fds{};
  ASSERT_EQ(pipe(fds.data()), 0);
  const UniqueFd read_end(fds[0]);
  const UniqueFd write_end(fds[1]);
  const std::string letters = "abcdefgh";
  {
    OutputFile output = OutputFile::Create(absl::StrCat("/proc/self/fd/", fds[1])).value();
    const BufferAllocator allocate_buffer = output.CreateBufferAllocator();
    for (const char letter : letters) {
      const std::span<std::byte> buffer = allocate_buffer(kChunkBytes);
      std::ranges::fill(buffer, static_cast<std::byte>(letter));
      ASSERT_EQ(output.Write({reinterpret_cast<const char*>(buffer.data()), 1}), absl::OkStatus());
    }
  }
  std::string text(letters.size(), '\0');
  ASSERT_EQ(read(read_end.Get(), text.data(), text.size()), text.size());
  EXPECT_EQ(text, letters);
}

class OutputDestinationTest : public testing::Test {
 protected:
  std::filesystem::path GetPath(const std::string& name) const {
    return directory_.GetPath() / name;
  }

  static absl::Status WriteOutput(const std::string& path, const std::string& text = "new",
                                  bool is_encoded = false) {
    FF_ASSIGN_OR_RETURN(OutputFile output, OutputFile::Create(path, is_encoded));
    for (const char& byte : text) FF_RETURN_IF_ERROR(output.Write({&byte, 1}));
    return output.Commit();
  }

  void SetUp() override { ASSERT_OK(WriteTextFile(existing_path_, "earlier ", 0600)); }

  const TemporaryDirectory directory_;
  const std::filesystem::path existing_path_ = GetPath("existing");
};

TEST_F(OutputDestinationTest, CommitDeletesIndexesOfTheEarlierFile) {
  std::filesystem::create_symlink("o.bam", GetPath("link.bam"));
  const auto names = {"o.bam.bai", "o.bam.csi", "o.bai", "o.bam.gzi", "link.bam.bai"};
  for (const char* name : names) ASSERT_OK(WriteTextFile(GetPath(name), "earlier"));
  OutputFile::Create(GetPath("link.bam"), /*is_encoded=*/true)->Discard();
  for (const char* name : names) EXPECT_TRUE(exists(GetPath(name))) << name;
  ASSERT_OK(WriteOutput(GetPath("link.bam"), "\x1f\x8b\x08\x04 data", /*is_encoded=*/true));
  for (const char* name : names) EXPECT_FALSE(exists(GetPath(name))) << name;
}

TEST_F(OutputDestinationTest, ContinuesOpenDescriptor) {
  const UniqueFd fd(open(existing_path_.c_str(), O_WRONLY | O_APPEND));
  std::filesystem::create_symlink(absl::StrCat("/proc/self/fd/", fd.Get()), GetPath("link"));
  ASSERT_OK(WriteOutput(absl::StrCat("/dev/fd/", fd.Get()), "first "));
  ASSERT_OK(WriteOutput(GetPath("link"), "second"));
  EXPECT_EQ(ReadTextFile(existing_path_).value(), "earlier first second");
}

TEST_F(OutputDestinationTest, RefusesReadOnlyDescriptorAndLinkCycle) {
  const UniqueFd fd(open(existing_path_.c_str(), O_RDONLY));
  EXPECT_FALSE(OutputFile::Create(absl::StrCat("/dev/fd/", fd.Get())).ok());
  std::filesystem::create_symlink("link", GetPath("link"));
  EXPECT_FALSE(OutputFile::Create(GetPath("link")).ok());
}

TEST_F(OutputDestinationTest, WritesTargetOfSymbolicLinkWhetherOrNotItExists) {
  create_directory(GetPath("scratch"));
  std::filesystem::create_symlink("scratch/link", GetPath("link"));
  std::filesystem::create_symlink("target", GetPath("scratch/link"));
  for (const std::string text : {"first", "second"}) {
    ASSERT_OK(WriteOutput(GetPath("link"), text));
    EXPECT_EQ(ReadTextFile(GetPath("scratch/target")).value(), text);
    EXPECT_TRUE(is_symlink(GetPath("link")));
  }
}

TEST_F(OutputDestinationTest, RefusesFileWithFurtherHardLinks) {
  create_hard_link(existing_path_, GetPath("link"));
  EXPECT_THAT(OutputFile::Create(existing_path_).status().ToString(),
              testing::HasSubstr("hard links; remove it first"));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory_.GetPath()), {}), 2);
}

TEST_F(OutputDestinationTest, LaterHardLinkKeepsTheEarlierContents) {
  OutputFile output = GetValue(OutputFile::Create(existing_path_));
  create_hard_link(existing_path_, GetPath("link"));
  ASSERT_OK(output.Write("new"));
  ASSERT_OK(output.Commit());
  EXPECT_EQ(ReadTextFile(existing_path_).value(), "new");
  EXPECT_EQ(ReadTextFile(GetPath("link")).value(), "earlier ");
}

TEST_F(OutputDestinationTest, RefusesMountPoint) {
  const auto create_output = [this] {  // The mount ends with the thread.
    ASSERT_EQ(unshare(CLONE_NEWNS), 0) << "the test needs root";
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    ASSERT_EQ(mount(existing_path_.c_str(), existing_path_.c_str(), nullptr, MS_BIND, nullptr), 0);
    EXPECT_THAT(OutputFile::Create(existing_path_).status().ToString(),
                testing::HasSubstr("is a mount point"));
  };
  std::thread(create_output).join();
}

TEST_F(OutputDestinationTest, RefusesWritableFileOfAnotherUser) {
  ASSERT_EQ(chmod(directory_.GetPath().c_str(), 0777), 0);
  ASSERT_EQ(chmod(existing_path_.c_str(), 0666), 0);
  const auto create_output = [this] {
    setfsuid(1234);  // Applies only to the calling thread.
    EXPECT_THAT(OutputFile::Create(existing_path_).status().ToString(),
                testing::HasSubstr("its owner and group"));
  };
  std::thread(create_output).join();
}

TEST_F(OutputDestinationTest, GetsDefaultModeIfTheEarlierFileHasGone) {
  OutputFile output = GetValue(OutputFile::Create(existing_path_));
  remove(existing_path_);
  ASSERT_OK(output.Commit());
  ASSERT_OK(WriteOutput(GetPath("new")));
  EXPECT_EQ(status(existing_path_).permissions(), status(GetPath("new")).permissions());
}

TEST_F(OutputDestinationTest, KeepsOwnerModeAndExtendedAttributes) {
  const char* path = existing_path_.c_str();
  ASSERT_EQ(chown(path, 1234, 5678), 0) << "the test needs root";
  ASSERT_EQ(chmod(path, 0660), 0);
  ASSERT_EQ(setxattr(path, "trusted.sample", "abc", 3, 0), 0);
  ASSERT_OK(WriteOutput(path));
  struct stat status {};
  ASSERT_EQ(stat(path, &status), 0);
  EXPECT_EQ(status.st_uid, 1234);
  EXPECT_EQ(status.st_gid, 5678);
  EXPECT_EQ(status.st_mode & ALLPERMS, 0660);
  EXPECT_EQ(getxattr(path, "trusted.sample", nullptr, 0), 3);
}

TEST_F(OutputDestinationTest, PrivateFileStaysIntactAndPrivateUntilCommit) {
  ASSERT_OK(GetValue(OutputFile::Create(existing_path_)).Write("new"));
  EXPECT_EQ(ReadTextFile(existing_path_).value(), "earlier ");
  for (const auto& entry : std::filesystem::directory_iterator(directory_.GetPath())) {
    EXPECT_EQ(static_cast<int>(entry.status().permissions()), 0600) << entry.path();
  }
}

TEST_F(OutputDestinationTest, RefusesExtensionOfAnotherFormat) {
  for (const char* name : {"out.bam", "out.BAM", "out.cram", "out.sam.gz"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(OutputFile::Create(GetPath(name)).status())) << name;
  }
  for (const char* name : {"out.bam", "out.gz", "out.zst", "out.bz2", "out.xz"}) {
    for (const char* text : {"@HD\t", ""}) {
      EXPECT_TRUE(absl::IsInvalidArgument(WriteOutput(GetPath(name), text, /*is_encoded=*/true)));
      EXPECT_FALSE(exists(GetPath(name))) << name;
    }
  }
}

TEST_F(OutputDestinationTest, AcceptsExtensionOfTheFormatThatTheProgramWrites) {
  EXPECT_OK(WriteOutput(GetPath("out.gz"), "\x1f\x8b...", /*is_encoded=*/true));
  EXPECT_OK(WriteOutput(GetPath("out.bz2"), "BZh9..."));
  EXPECT_OK(WriteOutput(GetPath("reads.fq.gz.sam")));
}

}  // namespace
}  // namespace flockfork
