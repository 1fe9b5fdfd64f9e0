// Each test runs a pager in a child process, the daemon, and kills it or its keeper.
#include "paging/keeper.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/pidfd.h"
#include "base/text_file.h"
#include "paging/testing/test_host.h"

namespace flockfork {
namespace {

constexpr int kKillCount = 25;

class KeeperTest : public testing::TestWithParam<bool /*is_reader_a_child*/> {
 protected:
  KeeperTest() { prctl(PR_SET_CHILD_SUBREAPER, 1); }

  // Returns the daemon's PID once a process of its clone waits for a page that never arrives.
  pid_t StartDaemon() {
    keeper_pid_ = 0;
    const pid_t pid = fork();
    if (pid == 0) RunDaemon();
    EXPECT_TRUE(WaitUntil([&] { return keeper_pid_ != 0; }));
    return pid;
  }

  // Returns once the daemon, the keeper and the clone have all exited.
  static void ReapDescendants() {
    EXPECT_TRUE(WaitUntil([] { return waitpid(-1, nullptr, __WALL | WNOHANG) < 0; }));
  }

  std::atomic<uint64_t>& keeper_pid_ = CreateSharedCounter();
  std::atomic<uint64_t>& read_count_ = CreateSharedCounter();

 private:
  [[noreturn]] void RunDaemon() {
    TestHost host;
    const pid_t keeper_pid = std::stoi(ReadTextFile("/proc/thread-self/children").value());
    TestFork fork(host, std::make_shared<TestImage>(1));
    fork.GetSession().SetPaused(true);
    const auto read_page = [&] { read_count_ += *GetTestPage(0) == std::byte{0} ? 1 : 2; };
    fork.StartClone([&] { GetParam() ? RunInChild(read_page) : read_page(); });
    FF_CHECK(WaitUntil([&] { return fork.GetSession().IsRequested(0); }));
    keeper_pid_ = keeper_pid;
    while (true) pause();
  }
};

TEST_P(KeeperTest, CloneReadsNothingWhenTheDaemonIsKilled) {
  for (int index = 0; index < kKillCount; ++index) {
    kill(StartDaemon(), SIGKILL);
    ReapDescendants();
  }
  EXPECT_EQ(read_count_, 0);
}

TEST_P(KeeperTest, CloneReadsNothingWhenTheKeeperIsKilled) {
  for (int index = 0; index < kKillCount; ++index) {
    StartDaemon();
    ASSERT_NE(keeper_pid_, 0);
    kill(static_cast<pid_t>(keeper_pid_), SIGKILL);
    ReapDescendants();
  }
  EXPECT_EQ(read_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(CloneOrChild, KeeperTest, testing::Bool());

// The kernel behavior that makes the keeper necessary, and evidence that the tests can see it.
TEST(UserfaultfdTest, MissingPageReadsAsZerosOnceTheDescriptorCloses) {
  TestClone clone(1, [] { FF_CHECK(*GetTestPage(0) == std::byte{0}); });
  clone.Release();
  clone.TakeUserfaultfd().Reset();
  EXPECT_EQ(clone.WaitForExit(), 0);
}

}  // namespace
}  // namespace flockfork
