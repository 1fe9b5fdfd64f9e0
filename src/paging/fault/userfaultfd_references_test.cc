#include "paging/fault/userfaultfd_references.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>

#include "base/test_support.h"
#include "paging/testing/test_host.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

bool HasRegisteredImage(pid_t pid) {
  return std::ranges::any_of(
      ReadMappings(pid, "smaps").value_or(std::vector<ProcMapping>()), [](const auto& mapping) {
        return mapping.range.address == kTestImageAddress && mapping.HasFlag("um");
      });
}

pid_t FindChild(pid_t pid) {
  return static_cast<pid_t>(
      ParseNumber(ReadProcFile(pid, absl::StrCat("task/", pid, "/children")).value_or("")));
}

bool IsReadable(int fd) {
  pollfd entry{.fd = fd, .events = POLLIN};
  return poll(&entry, 1, 0) == 1;
}

// The parameter is the number of fork(2) calls between the clone and the reader.
class KilledPagerTest : public testing::TestWithParam<int> {
 protected:
  KilledPagerTest() { prctl(PR_SET_CHILD_SUBREAPER, 1); }
  ~KilledPagerTest() override { prctl(PR_SET_CHILD_SUBREAPER, 0); }

  void ReadInDescendant(int depth) {
    if (depth > 0) return RunInChild([&] { ReadInDescendant(depth - 1); });
    read_count_ += *GetTestPage(0) == std::byte{0} ? 1 : 2;
  }

  // Sets `clone_pid_` once the reader waits for a page that never arrives.
  [[noreturn]] void RunPager() {
    TestHost host;
    TestFork fork(host, std::make_shared<TestImage>(1));
    fork.GetSession().SetPaused(true);
    fork.StartClone([&] { ReadInDescendant(GetParam()); });
    FF_CHECK(WaitUntil([&] { return fork.GetSession().IsRequested(0); }));
    clone_pid_ = fork.GetClone().GetPid();
    while (true) pause();
  }

  std::atomic<uint64_t>& clone_pid_ = CreateSharedCounter();
  std::atomic<uint64_t>& read_count_ = CreateSharedCounter();
};

TEST_P(KilledPagerTest, ReaderStaysBlocked) {
  const pid_t pager_pid = fork();
  if (pager_pid == 0) RunPager();
  ASSERT_TRUE(WaitUntil([&] { return clone_pid_ != 0; }));
  const auto clone_pid = static_cast<pid_t>(clone_pid_);
  pid_t reader_pid = clone_pid;
  for (int depth = 0; depth < GetParam(); ++depth) reader_pid = FindChild(reader_pid);

  kill(pager_pid, SIGKILL);
  EXPECT_EQ(waitpid(pager_pid, nullptr, 0), pager_pid);  // Its descriptors are closed now.
  EXPECT_TRUE(HasRegisteredImage(reader_pid));
  kill(clone_pid, SIGKILL);
  EXPECT_EQ(waitpid(clone_pid, nullptr, 0), clone_pid);
  EXPECT_EQ(read_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(ForkDepths, KilledPagerTest, testing::Values(0, 1, 2));

TEST(UserfaultfdReferencesTest, ForkWaitsWhileTheChildHasNoReference) {
  TestClone clone(1, [] { RunInChild([] {}); });
  CloneUserfaultfds fds = clone.TakeUserfaultfds();
  const Userfaultfd memory(std::move(fds.memory));
  UserfaultfdReferences references =
      UserfaultfdReferences::Create(std::move(fds.reference_ring), std::move(fds.fork_barrier), 2)
          .value();
  clone.Release();
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(memory.GetFd()); }));
  EXPECT_FALSE(IsReadable(references.GetBarrierEventFd()));

  std::array<uffd_msg, 1> buffer{};
  ASSERT_EQ(memory.ReadMessages(buffer).value().size(), 1);
  close(static_cast<int>(buffer[0].arg.fork.ufd));  // As the death of the daemon would.
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(references.GetBarrierEventFd()); }));
  EXPECT_EQ(FindChild(clone.GetPid()), 0);

  EXPECT_TRUE(references.ReleaseForks().ok());
  EXPECT_EQ(clone.WaitForExit(), 0);
}

TEST(UserfaultfdReferencesTest, RingCannotBeOpenedThroughItsMapping) {
  TestClone clone(1, [] {});
  const std::vector<ProcMapping> mappings = ReadMappings(clone.GetPid(), "maps").value();
  const auto ring = std::ranges::find(mappings, "anon_inode:[io_uring]", &ProcMapping::name);
  ASSERT_NE(ring, mappings.end());
  const std::string name =
      absl::StrFormat("map_files/%x-%x", ring->range.address, ring->range.GetEnd());
  EXPECT_TRUE(OpenProcFile(clone.GetPid(), name, O_PATH).ok());
  EXPECT_FALSE(OpenProcFile(clone.GetPid(), name, O_RDWR).ok());
}

// The kernel behavior that makes references necessary.
TEST(UserfaultfdReferencesTest, MissingPageReadsAsZerosWithoutAReference) {
  TestClone clone(1, [] { FF_CHECK(*GetTestPage(0) == std::byte{0}); });
  clone.Release();
  clone.TakeUserfaultfds();
  EXPECT_EQ(clone.WaitForExit(), 0);
}

}  // namespace
}  // namespace flockfork
