#include "daemon/pager_setup.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include "base/test_support.h"

namespace flockfork {
namespace {

TEST(PagerSetupTest, UsesAMountedTmpfsOnlyIfItIsPrivateToRoot) {
  const TemporaryDirectory directory;
  DaemonConfig config;
  config.runtime_directory = directory.GetPath();
  const std::filesystem::path path = directory.GetPath() / "images";
  create_directory(path);
  const auto is_path_used = [&] {
    const UniqueFd fd(MakePagerOptions(config).image_file_system_fd);
    return equivalent(path, absl::StrCat("/proc/self/fd/", fd.Get()));
  };
  std::jthread([&] {
    ASSERT_EQ(unshare(CLONE_NEWNS), 0);
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    EXPECT_FALSE(is_path_used());
    ASSERT_EQ(mount("tmpfs", path.c_str(), "tmpfs", 0, "mode=1777"), 0);
    EXPECT_FALSE(is_path_used());
    permissions(path, std::filesystem::perms::owner_all);
    EXPECT_TRUE(is_path_used());
  }).join();
}

}  // namespace
}  // namespace flockfork
