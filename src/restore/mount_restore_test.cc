#include "restore/mount_restore.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "base/test_support.h"
#include "process/mounts.h"
#include "restore/test_descriptor.h"

namespace flockfork {
namespace {

// The hosts of a local pool share all files. These mounts come from a machine with other ones.
class MountRestoreTest : public testing::Test {
 protected:
  // Runs `verify` in a new mount namespace, with the restored root as its working directory.
  void RunInRoot(const std::string& mounts_text, const std::function<void()>& verify) const {
    proto::Confinement confinement;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
        absl::StrFormat("mounts { mount_point: '/' host_path: '%s' is_directory: true } %s",
                        directory_.GetPath().native(), mounts_text),
        &confinement));
    const std::jthread thread([&] {
      ASSERT_EQ(unshare(CLONE_NEWNS), 0);
      ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
      const absl::StatusOr<UniqueFd> root = RestoreMounts(
          {.mounts = confinement.mounts(),
           .credentials = MakeTestDescriptor().threads(0).credentials(),
           .mount_namespace = UniqueFd(open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC))});
      ASSERT_EQ(root.status(), absl::OkStatus());
      ASSERT_EQ(fchdir(root->Get()), 0);
      verify();
    });
  }

  TemporaryDirectory directory_;
};

int GetError(int result) { return result == 0 ? 0 : errno; }

TEST_F(MountRestoreTest, DirectoryAboveAMountPointCannotBeRenamed) {
  create_directories(directory_.GetPath() / "a/b/hidden/secret");
  RunInRoot(
      "mounts { mount_point: '/a/b/hidden' is_directory: true directory_identity { boot_id: "
      "'other' } }",
      [] {
        EXPECT_EQ(GetError(access("a/b/hidden/secret", F_OK)), ENOENT);
        EXPECT_EQ(GetError(rename("a", "c")), EBUSY);
        EXPECT_EQ(GetError(rename("a/b", "a/c")), EBUSY);
      });
}

TEST_F(MountRestoreTest, MissingSourceAndMountPointLeaveTheHostUnchanged) {
  create_directories(directory_.GetPath() / "a/sibling");
  RunInRoot(
      "mounts { mount_point: '/a/b/work' is_directory: true host_path: '/missing' } "
      "mounts { mount_point: '/optional' is_optional: true host_path: '/missing' }",
      [] {
        EXPECT_EQ(GetError(mkdir("a/b/work/output", 0755)), EROFS);
        EXPECT_EQ(GetError(mkdir("a/output", 0755)), EROFS);
        EXPECT_EQ(GetError(mkdir("a/sibling/output", 0755)), 0);
        EXPECT_EQ(GetError(access("optional", F_OK)), ENOENT);
      });
  EXPECT_TRUE(exists(directory_.GetPath() / "a/sibling/output"));
  EXPECT_FALSE(exists(directory_.GetPath() / "a/b"));
}

}  // namespace
}  // namespace flockfork
