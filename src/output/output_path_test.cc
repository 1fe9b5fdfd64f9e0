#include "output/output_path.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include "base/test_support.h"
#include "base/text_file.h"
#include "output/file_backup.h"
#include "output/path_lock.h"

constexpr char kAclName[] = "trusted.nfs4_acl";

// Behaves like a server of NFSv4 that resets the ACL.
extern "C" int fchmod(int fd, mode_t mode) noexcept {
  fremovexattr(fd, kAclName);
  return static_cast<int>(syscall(SYS_fchmod, fd, mode));
}

namespace flockfork {
namespace {

class OutputPathTest : public testing::Test {
 protected:
  OutputPathTest() {
    EXPECT_OK(WriteTextFile(path_, "earlier"));
    EXPECT_OK(WriteTextFile(temporary_path_, "new"));
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath() / "output";
  const std::string temporary_path_ = directory_.GetPath() / "temporary";
};

TEST_F(OutputPathTest, CopyKeepsAclThatChmodResets) {
  ASSERT_EQ(setxattr(path_.c_str(), kAclName, "abc", 3, 0), 0);
  const UniqueFd fd(open(temporary_path_.c_str(), O_WRONLY | O_CLOEXEC));
  ASSERT_OK(CopyMetadata(path_, fd.Get()));
  EXPECT_EQ(fgetxattr(fd.Get(), kAclName, nullptr, 0), 3);
}

TEST_F(OutputPathTest, RepeatedRenameMovesEarlierFileOnce) {
  const std::filesystem::path transit_directory = directory_.GetPath() / "transit";
  const auto rename_file = [&, inode = ReadFileIdentity(temporary_path_).first] {
    ASSERT_OK(RenameKeepingEarlierFile({temporary_path_, path_}, inode, transit_directory));
  };
  create_directory(transit_directory);
  rename_file();
  rename_file();
  // A process has ended between its link and its unlink.
  create_directory(transit_directory);
  std::filesystem::create_hard_link(path_, temporary_path_);
  rename_file();
  // A concurrent call has moved the published file.
  create_directory(transit_directory);
  std::filesystem::rename(path_, transit_directory / "moved");
  rename_file();
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "new");
  EXPECT_EQ(GetValue(ReadTextFile(path_ + ".stale")), "earlier");
  std::error_code error;
  EXPECT_THAT(ListEntries(directory_.GetPath(), error), testing::SizeIs(2));
}

TEST_F(OutputPathTest, BackupDoesNotReplaceLaterFile) {
  std::string backup_path;
  ASSERT_OK(
      CreateBackup(path_, directory_.GetPath(), [&](const auto& path) { backup_path = path; }));
  ASSERT_OK(ReplaceFile(temporary_path_, path_, {}));
  ASSERT_OK(RestoreBackup(path_, backup_path, /*new_identity=*/{1, 1}));
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "new");
  EXPECT_FALSE(std::filesystem::exists(backup_path));
}

}  // namespace
}  // namespace flockfork
