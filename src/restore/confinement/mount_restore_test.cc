#include "restore/confinement/mount_restore.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <filesystem>
#include <thread>

#include "base/test_support.h"
#include "process/file_credentials.h"
#include "process/mounts.h"
#include "restore/test_descriptor.h"

namespace flockfork {
namespace {

// These mounts are paths that belong to each host, and come from a machine with other files there.
class MountRestoreTest : public testing::Test {
 protected:
  // Runs `verify` in a new mount namespace, with the restored root as its working directory.
  // `mount_on_host` runs before the restore, in the directory that becomes the root.
  void RunInRoot(
      const std::string& mounts_text, const std::function<void()>& verify,
      const std::function<void()>& mount_on_host = [] {}) const {
    proto::Descriptor descriptor;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
        absl::StrFormat("mounts { mount_point: '/' host_path: '%s' is_directory: true } %s",
                        directory_.GetPath().native(), mounts_text),
        &descriptor));
    const auto view = std::make_shared<ProcessView>("");
    for (const proto::Mount& mount : descriptor.mounts()) view->plan[mount.mount_point()] = {mount};
    const std::jthread thread([&] {
      ASSERT_EQ(unshare(CLONE_NEWNS), 0);
      ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
      current_path(directory_.GetPath());
      mount_on_host();
      const absl::StatusOr<UniqueFd> root = RestoreMounts(
          {.view = view,
           .credentials = credentials_,
           .mount_namespace = UniqueFd(open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC))});
      ASSERT_EQ(root.status(), absl::OkStatus());
      ASSERT_EQ(fchdir(root->Get()), 0);
      verify();
    });
  }

  std::string FormatBindMount(const char* mount_point, const char* source,
                              const std::string& fields) const {
    return absl::StrFormat("mounts { mount_point: '%s' host_path: '%s' is_directory: true %s }",
                           mount_point, (directory_.GetPath() / source).native(), fields);
  }

  void SetUp() override { ASSERT_EQ(chmod(directory_.GetPath().c_str(), 0755), 0); }

  const proto::Credentials credentials_ = MakeTestDescriptor().threads(0).credentials();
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

void MountTmpfs(const char* path, uint64_t flags = 0) {
  ASSERT_EQ(mount("tmpfs", path, "tmpfs", flags, nullptr), 0);
}

TEST_F(MountRestoreTest, FilesThatAMountOfThisHostCoversStayHidden) {
  create_directories(directory_.GetPath() / "a/covered/secret");
  const std::string optional_mount =
      FormatBindMount("/a/covered", "a/covered", "is_optional: true");
  for (const uint64_t propagation : {MS_PRIVATE, MS_UNBINDABLE}) {
    for (const std::string& mounts_text :
         {std::string(), FormatBindMount("/a", "a", "is_recursive: true"), optional_mount}) {
      RunInRoot(
          mounts_text,
          [&] {
            EXPECT_EQ(GetError(access("a/covered/secret", F_OK)), ENOENT)
                << mounts_text << " propagation=" << propagation;
          },
          [&] {
            MountTmpfs("a/covered");
            ASSERT_EQ(mount(nullptr, "a/covered", nullptr, propagation, nullptr), 0);
          });
    }
  }
}

// A rename between the lookups of the source and of the mount point has the same effect.
TEST_F(MountRestoreTest, OptionalSourceMustBeReachable) {
  create_directories(directory_.GetPath() / "private/source/secret");
  create_directories(directory_.GetPath() / "target");
  ASSERT_EQ(chmod((directory_.GetPath() / "private").c_str(), 0700), 0);
  RunInRoot(FormatBindMount("/target", "private/source", "is_optional: true"),
            [] { EXPECT_EQ(GetError(access("target/secret", F_OK)), ENOENT); });
}

TEST_F(MountRestoreTest, UnreachableSourceMustBeTheSameFileOfThisMachine) {
  const std::filesystem::path source = directory_.GetPath() / "private/source";
  create_directories(source / "secret");
  ASSERT_EQ(chmod(source.parent_path().c_str(), 0700), 0);
  const auto format_mount = [&](bool is_local) {
    const auto identity = GetInodeIdentity(UniqueFd(open(source.c_str(), O_PATH)).Get(), is_local);
    return FormatBindMount("/target", "private/source",
                           "source_identity {" + identity->ShortDebugString() + "}");
  };
  const auto expect_missing = [] { EXPECT_EQ(GetError(access("target/secret", F_OK)), ENOENT); };
  const std::string local_mount = format_mount(/*is_local=*/true);
  RunInRoot(local_mount, [] { EXPECT_EQ(GetError(access("target/secret", F_OK)), 0); });
  RunInRoot(format_mount(/*is_local=*/false), expect_missing);
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // Timestamps advance once a tick.
  remove_all(source);
  create_directories(source / "secret");  // ext4 and XFS reuse the inode number.
  RunInRoot(local_mount, expect_missing);
}

TEST_F(MountRestoreTest, MissingMountPointKeepsTheAclOfItsDirectory) {
  create_directories(directory_.GetPath() / "a/secret");
  const struct {
    posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
    posix_acl_xattr_entry entries[5];
  } acl{.entries = {{ACL_USER_OBJ, 7, 0},
                    {ACL_USER, 0, credentials_.user_ids(0)},
                    {ACL_GROUP_OBJ, 5, 0},
                    {ACL_MASK, 5, 0},
                    {ACL_OTHER, 5, 0}}};
  ASSERT_EQ(setxattr((directory_.GetPath() / "a").c_str(), "system.posix_acl_access", &acl,
                     sizeof acl, 0),
            0);
  RunInRoot("mounts { mount_point: '/a/missing' is_directory: true }", [&] {
    const ScopedFileCredentials guest_credentials(credentials_);
    EXPECT_EQ(GetError(faccessat(AT_FDCWD, "a/secret", F_OK, AT_EACCESS)), EACCES);
    EXPECT_EQ(GetError(faccessat(AT_FDCWD, "a", R_OK, AT_EACCESS)), EACCES);
  });
}

TEST_F(MountRestoreTest, MissingMountPointKeepsNosymfollow) {
  create_directories(directory_.GetPath() / "a");
  RunInRoot(
      FormatBindMount("/a", "a", "") + "mounts { mount_point: '/a/missing' is_directory: true }",
      [] { EXPECT_EQ(GetError(access("a/link", F_OK)), ELOOP); },
      [] {
        MountTmpfs("a", MS_NOSYMFOLLOW);
        std::filesystem::create_symlink(".", "a/link");
      });
}

}  // namespace
}  // namespace flockfork
