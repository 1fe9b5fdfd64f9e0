#include "cluster/placement/parent_history.h"

#include <gmock/gmock.h>

#include "base/text_file.h"
#include "cluster/host/testing/host_fixture.h"

namespace flockfork {
namespace {

// This process stands for the parent. The captures are of other processes, which is harmless.
class ParentHistoryTest : public testing::Test {
 protected:
  ParentHistoryTest() { WriteFile("proc/meminfo", "MemTotal: 800 kB\nMemAvailable: 100 kB\n"); }

  void WriteFile(const std::string& name, const std::string& text) const {
    const std::filesystem::path path = root_.GetPath() / name;
    create_directories(path.parent_path());
    ASSERT_OK(WriteTextFile(path, text));
  }

  static GuestProcess OpenThisProcess() {
    const SocketPair sockets = GetValue(CreateProcessSocketPair());
    return GetValue(GuestProcess::OpenPeer(sockets.local.Get(), {.pid = getpid()}));
  }

  TemporaryDirectory root_;
  ParentHistory history_{{.root_directory = root_.GetPath()}};
  const GuestProcess parent_ = OpenThisProcess();
  const std::shared_ptr<const PageOrigins> origins_ = CaptureEchoGuest()->GetOrigins();
};

TEST_F(ParentHistoryTest, DescribesAGenerationAgainstTheMostRecentOnesAndTheFirst) {
  constexpr size_t kGenerationCount = ParentHistory::kMaxBaseCount + 3;
  for (size_t index = 0; index < kGenerationCount; ++index) {
    const auto delta = history_.AddGeneration(parent_, std::to_string(index), origins_);
    ASSERT_EQ(delta.bases_size(), std::min(index, ParentHistory::kMaxBaseCount));
    for (size_t base_index = index; const auto& base : delta.bases()) {
      const bool is_oldest = &base == &*delta.bases().rbegin();
      EXPECT_EQ(base.generation_id(), std::to_string(is_oldest ? 0 : --base_index));
    }
    proto::HostReference host;
    host.set_incarnation(index);
    history_.AddHosts(std::to_string(index), {&host, 1});
  }
  const auto hosts = history_.ListRecentHosts(parent_);
  EXPECT_THAT(hosts, testing::SizeIs(ParentHistory::kMaxBaseCount));
  EXPECT_THAT(hosts, testing::Each(testing::Ge(3)));
  EXPECT_EQ(history_.ListRecentHosts("5"), hosts);
  history_.RemoveParent(parent_);
  EXPECT_EQ(history_.AddGeneration(parent_, "last", origins_).bases_size(), 0);
}

TEST_F(ParentHistoryTest, ParentThatHasChangedItsUserHasNoBase) {
  history_.AddGeneration(parent_, "first", origins_);
  GuestProcess changed_parent = parent_;
  changed_parent.uid = 54321;
  EXPECT_EQ(history_.AddGeneration(changed_parent, "second", origins_).bases_size(), 0);
}

TEST_F(ParentHistoryTest, ReleasesTheSnapshotAfterTheIdleTimeout) {
  ParentHistory history({.idle_timeout = 50ms, .root_directory = root_.GetPath()});
  history.AddGeneration(parent_, "first", origins_);
  EXPECT_TRUE(WaitUntil([&] { return origins_.use_count() == 1; }));
}

TEST_F(ParentHistoryTest, ReleasesTheSnapshotUnderMemoryPressure) {
  history_.AddGeneration(parent_, "first", origins_);
  EXPECT_GT(origins_.use_count(), 1);
  WriteFile("proc/meminfo", "MemTotal: 800 kB\nMemAvailable: 99 kB\n");
  EXPECT_TRUE(WaitUntil([&] { return origins_.use_count() == 1; }));
}

TEST_F(ParentHistoryTest, MemoryPressureIncludesEnclosingCgroupsAndStrictOvercommit) {
  WriteFile("proc/7/cgroup", "1:cpu:/\n0::/job/step\n");
  WriteFile("sys/fs/cgroup/job/step/memory.max", "max\n");
  WriteFile("sys/fs/cgroup/job/memory.max", "800\n");
  WriteFile("sys/fs/cgroup/job/memory.current", "790\n");
  EXPECT_TRUE(IsUnderMemoryPressure(7, root_.GetPath()));
  WriteFile("sys/fs/cgroup/job/memory.stat", "anon 700\ninactive_file 60\nactive_file 30\n");
  EXPECT_FALSE(IsUnderMemoryPressure(7, root_.GetPath()));
  WriteFile("proc/sys/vm/overcommit_memory", "2\n");
  EXPECT_TRUE(IsUnderMemoryPressure(7, root_.GetPath()));
}

}  // namespace
}  // namespace flockfork
