#include "cluster/resources/daemon_cpu_account.h"

#include "base/test_support.h"

namespace flockfork {
namespace {

TEST(DaemonCpuAccountTest, DelaysOnlyWorkBeyondTheShareOfACloneThatIsNotAlone) {
  const TemporaryDirectory directory;
  const Cgroup user(directory.GetPath() / "user-1");
  const Cgroup clone = user.GetChild("first.1");
  ASSERT_OK(user.Create({{"cpu.weight", "100"}}));
  ASSERT_OK(clone.Create({{"cpu.weight", "100"}}));
  const TimePoint start;
  DaemonCpuAccount account(clone, /*host_core_count=*/2, start);
  EXPECT_EQ(account.ChargeCpuTime(2s, start + 1s), 0s);

  ASSERT_OK(user.GetChild("second.2").Create({{"cpu.weight", "100"}}));
  EXPECT_EQ(account.ChargeCpuTime(1s, start + 2s), 0s);
  ASSERT_OK(clone.WriteFile("cpu.stat", "usage_usec 500000\n"));
  EXPECT_EQ(account.ChargeCpuTime(1s, start + 3s), 900ms);
  EXPECT_EQ(account.ChargeCpuTime(0s, start + 3900ms), 0s);
}

}  // namespace
}  // namespace flockfork
