#include "system/cpu_share.h"

#include "base/test_support.h"

namespace flockfork {
namespace {

TEST(CpuShareTest, UnusedCoresFollowTheWeightsOfUsersAndClones) {
  const TemporaryDirectory directory;
  const auto add_clone = [&](const char* user_name, const char* clone_name, const char* weight) {
    const Cgroup user(directory.GetPath() / "clones" / user_name);
    create_directories(user.GetPath());
    EXPECT_OK(user.WriteFile("cpu.weight", "100"));
    EXPECT_OK(user.GetChild(clone_name).Create({{"cpu.weight", weight}}));
    return user.GetChild(clone_name);
  };
  const Cgroup clone = add_clone("user-1", "first.1", "300");
  CpuShare share(clone);
  EXPECT_EQ(share.MeasureUnusedCoreCount(32, 1), std::nullopt);

  add_clone("user-2", "second.2", "900");
  ASSERT_OK(clone.WriteFile("cpu.stat", "usage_usec 1000000\n"));
  EXPECT_EQ(share.MeasureUnusedCoreCount(32, 0.5), 14);
  add_clone("user-1", "third.3", "100");
  EXPECT_EQ(share.MeasureUnusedCoreCount(32, 1), 12);
}

}  // namespace
}  // namespace flockfork
