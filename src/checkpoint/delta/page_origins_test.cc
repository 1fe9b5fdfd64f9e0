// Compares two captures of a real process. These tests need root.
#include "checkpoint/delta/page_origins.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/pidfd.h"
#include "base/socket_io.h"
#include "base/test_support.h"
#include "base/text_file.h"
#include "checkpoint/snapshot.h"
#include "checkpoint/testing/changing_guest.h"
#include "process/process_socket.h"

namespace flockfork {
namespace {

constexpr uint64_t kAllPages = kRangeBytes / kPageSize;
constexpr uint64_t kHalfPages = kAllPages / 2;

std::vector<std::byte> ReadImage(Snapshot& snapshot) {
  std::vector<std::byte> bytes(snapshot.GetDescriptor().layout().page_count() * kPageSize);
  EXPECT_OK(snapshot.ReadPages(0, bytes));
  return bytes;
}

void ReclaimMemory(pid_t pid, size_t size_bytes) {
  const UniqueFd pidfd = GetValue(OpenPidfd(pid));
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec range{reinterpret_cast<void*>(kChangingAddress), size_bytes};
  ASSERT_GT(syscall(SYS_process_madvise, pidfd.Get(), &range, 1, MADV_PAGEOUT, 0), 0);
}

class PageOriginsTest : public testing::Test {
 protected:
  // A snapshot process is an orphan, and so becomes a child of this process.
  void SetUp() override { prctl(PR_SET_CHILD_SUBREAPER, 1); }

  void TearDown() override {
    snapshot_.reset();
    base_.reset();
    if (guest_pid_ != 0) kill(guest_pid_, SIGKILL);
    while (wait(nullptr) > 0) continue;
    std::filesystem::remove(file_path_);
  }

  void StartGuest(std::string setup, std::string change) {
    SocketPair sockets = GetValue(CreateProcessSocketPair());
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, sockets.remote.Get(), STDIN_FILENO);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    char path[] = TEST_GUEST_PATH;
    char* arguments[] = {path, setup.data(), change.data(), file_path_.data(), nullptr};
    ASSERT_EQ(posix_spawn(&guest_pid_, path, &actions, nullptr, arguments, environ), 0);
    posix_spawn_file_actions_destroy(&actions);
    control_ = std::move(sockets.local);
  }

  void CaptureGuest(std::vector<AddressRange> scratch_ranges = {}) {
    const SocketPair sockets = GetValue(CreateProcessSocketPair());
    ASSERT_EQ(SendAll(control_.Get(), "c", 1, sockets.remote.Get()), 0);
    snapshot_ = GetValue(Snapshot::Capture({.connection_fd = sockets.local.Get(),
                                            .guest = {.pid = guest_pid_},
                                            .scratch_ranges = std::move(scratch_ranges),
                                            .deadline = GetTestDeadline()}));
    GetValue(ReceiveMessage<char>(control_.Get(), GetTestDeadline()));
  }

  // Reads the image as a host would, and ends its fork.
  void RetainAsBase() {
    base_bytes_ = ReadImage(*snapshot_);
    base_ = snapshot_->GetOrigins();
    snapshot_.reset();
  }

  void CaptureBase(std::string setup, std::string change) {
    StartGuest(std::move(setup), std::move(change));
    CaptureGuest();
    RetainAsBase();
  }

  void ChangeAndCapture() {
    ASSERT_EQ(SendAll(control_.Get(), "c", 1), 0);
    GetValue(ReceiveMessage<char>(control_.Get(), GetTestDeadline()));
    CaptureGuest();
  }

  // Finds the equal runs, and verifies every byte of them.
  void CompareWithBase() {
    runs_ = snapshot_->GetOrigins()->FindEqualRuns(*base_);
    const std::vector<std::byte> bytes = ReadImage(*snapshot_);
    PageIndex end = 0;
    for (const EqualRun& run : runs_) {
      ASSERT_GE(run.first_page, std::exchange(end, run.GetEnd()));
      ASSERT_LE((run.base_first_page + run.page_count) * kPageSize, base_bytes_.size());
      ASSERT_EQ(
          std::memcmp(&bytes[run.first_page * kPageSize],
                      &base_bytes_[run.base_first_page * kPageSize], run.page_count * kPageSize),
          0)
          << "first_page=" << run.first_page << " page_count=" << run.page_count;
    }
  }

  uint64_t CountEqualPages(PageRange pages) const {
    uint64_t page_count = 0;
    for (const EqualRun& run : ComposeRuns({{0, pages.first_page, pages.page_count}}, runs_)) {
      page_count += run.page_count;
    }
    return page_count;
  }

  // Counts within the kRangeBytes from `address` on.
  uint64_t CountEqualPagesAt(uint64_t address) const {
    uint64_t page_count = 0;
    for (const auto& extent : snapshot_->GetDescriptor().layout().memory_extents()) {
      if (extent.address() - address >= kRangeBytes) continue;
      page_count += CountEqualPages({extent.first_page(), extent.page_count()});
    }
    return page_count;
  }

  // Requires that exactly one capture has been made.
  pid_t FindSnapshotPid() const {
    const std::string children =
        GetValue(ReadProcFile(getpid(), absl::StrCat("task/", getpid(), "/children")));
    const auto pids = SplitWords(children);
    FF_CHECK(pids.size() == 2 && pids[0] == std::to_string(guest_pid_));
    return static_cast<pid_t>(ParseNumber(pids[1]));
  }

  TemporaryDirectory directory_;
  std::string file_path_ = directory_.GetPath() / "file";
  pid_t guest_pid_ = 0;
  UniqueFd control_;
  std::unique_ptr<Snapshot> snapshot_;
  std::shared_ptr<const PageOrigins> base_;
  std::vector<std::byte> base_bytes_;
  EqualRuns runs_;
};

// The steps are those of changing_guest.cc.
struct Route {
  const char* setup;
  const char* change;
  uint64_t equal_page_count;
};

constexpr Route kRoutes[] = {
    {"Small", "Nothing", kAllPages},
    {"Small", "Store", kHalfPages},
    {"Small", "ProcfsWrite", kHalfPages},
    {"Small", "DontNeed", kHalfPages},
    {"Small", "DontNeed_Load", kHalfPages},
    {"Small", "DontNeed_Store", kHalfPages},
    {"Small_DontNeed", "Store", kHalfPages},
    {"Small_Free", "Store", kHalfPages},
    {"Small", "Free_Store", kHalfPages},
    {"Small", "Mremap", 0},
    {"Small", "Mmap_Store", kHalfPages},
    {"Huge", "StoreOnce", kAllPages - 1},
    {"Huge", "StoreOnce_Collapse", kHalfPages},
    {"Huge", "Mremap", 0},
    {"Buffer", "Read", kHalfPages},
    {"Buffer", "DirectRead", kHalfPages},
    {"Pinned", "PinnedRead", kHalfPages},
    {"Mergeable", "Store", 0},
    {"DontFork", "Store", 0},
    {"Shared", "Store", 0},
    {"File", "Load", kAllPages},
    {"File", "Store", kHalfPages},
    {"File", "Store_PageOut", kHalfPages},
    {"File_Store", "DontNeed", kHalfPages},
    {"File_Store_PageOut", "DontNeed_Load", kHalfPages},
    {"File", "Mmap_Load", kHalfPages},
    {"File", "MapOtherOffset", kHalfPages},
    {"File_Load_StoreOnce", "Rewrite", 0},
    {"File", "MappedRewrite", 0},
    {"File", "Unlink_File", 0},
};

class RouteTest : public PageOriginsTest, public testing::WithParamInterface<Route> {};

TEST_P(RouteTest, FindsOnlyUnchangedPages) {
  CaptureBase(GetParam().setup, GetParam().change);
  ChangeAndCapture();
  CompareWithBase();
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress), GetParam().equal_page_count);
  EXPECT_EQ(CountEqualPagesAt(kConstantAddress), kAllPages);
}

INSTANTIATE_TEST_SUITE_P(Routes, RouteTest, testing::ValuesIn(kRoutes), [](const auto& test) {
  return absl::StrCat(test.param.setup, "_Then_", test.param.change);
});

class LazyFreeTest : public PageOriginsTest, public testing::WithParamInterface<const char*> {};

// Both processes end up with the kernel's zero page, but a host has received the earlier bytes.
TEST_P(LazyFreeTest, PageThatIsReclaimedFromTheBaseIsNotEqual) {
  StartGuest(GetParam(), "DontNeed_Load");
  CaptureGuest();
  const pid_t base_pid = FindSnapshotPid();
  base_bytes_ = ReadImage(*snapshot_);
  base_ = snapshot_->GetOrigins();
  const std::unique_ptr<Snapshot> base_snapshot = std::move(snapshot_);
  ChangeAndCapture();
  ReclaimMemory(base_pid, kRangeBytes / 2);
  ASSERT_FALSE(ReadImage(*base_snapshot) == base_bytes_);
  CompareWithBase();
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress), kHalfPages);
}

INSTANTIATE_TEST_SUITE_P(PageSizes, LazyFreeTest, testing::Values("Small_Free", "Huge_Free"));

TEST_F(PageOriginsTest, ReadsTheBytesOfEqualFramesOnlyIfTheBaseCannotHoldThem) {
  CaptureBase("Huge", "Nothing");
  const pid_t base_pid = FindSnapshotPid();
  ChangeAndCapture();
  const auto reads_memory = [&] {
    const auto count_read_bytes = [] {
      return ParseNumber(FindField(GetValue(ReadProcFile(getpid(), "io")), "rchar"));
    };
    const uint64_t earlier_bytes = count_read_bytes();
    runs_ = snapshot_->GetOrigins()->FindEqualRuns(*base_);
    EXPECT_EQ(CountEqualPagesAt(kChangingAddress) + CountEqualPagesAt(kConstantAddress),
              2 * kAllPages);
    return count_read_bytes() - earlier_bytes >= 2 * kRangeBytes;
  };
  // On a busy machine, a hold can time out.
  const TimePoint deadline = Clock::now() + PageHold::kTimeout;
  EXPECT_TRUE(reads_memory() != CanPipesHoldPages() || Clock::now() > deadline);
  kill(base_pid, SIGSTOP);
  ASSERT_EQ(waitpid(base_pid, nullptr, WUNTRACED), base_pid);
  EXPECT_TRUE(reads_memory());
}

TEST_F(PageOriginsTest, ScratchPagesOfEitherImageAreNotEqual) {
  StartGuest("Small", "Nothing");
  CaptureGuest({{kChangingAddress, 3 * kPageSize}});
  RetainAsBase();
  CaptureGuest({{kChangingAddress + 8 * kPageSize, 2 * kPageSize}});
  CompareWithBase();
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress), kAllPages - 5);
}

TEST_F(PageOriginsTest, PagesAreNotComparedAfterTheDeadline) {
  CaptureBase("Small", "Nothing");
  ChangeAndCapture();
  runs_ = snapshot_->GetOrigins()->FindEqualRuns(*base_, Clock::now());
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress), 0);
}

TEST_F(PageOriginsTest, OpenFileIsEqualUntilItIsRewritten) {
  CaptureBase("Buffer_Open", "Rewrite");
  CaptureGuest();
  CompareWithBase();
  EXPECT_EQ(CountEqualPages({0, kAllPages}), kAllPages);
  ChangeAndCapture();
  CompareWithBase();
  EXPECT_EQ(CountEqualPages({0, kAllPages}), 0);
}

TEST_F(PageOriginsTest, FileInMemoryIsEqualUntilItIsOpenedForWriting) {
  file_path_ = "/dev/shm" / directory_.GetPath().filename();
  CaptureBase("File", "MappedRewrite");
  CaptureGuest();
  CompareWithBase();
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress), kAllPages);
  ChangeAndCapture();
  CompareWithBase();
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress), 0);
}

TEST_F(PageOriginsTest, OnlyFilePagesAreEqualAfterTheBaseIsKilled) {
  CaptureBase("File", "Store");
  const pid_t pid = FindSnapshotPid();
  kill(pid, SIGKILL);
  ASSERT_EQ(waitpid(pid, nullptr, 0), pid);
  ChangeAndCapture();
  CompareWithBase();
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress), kHalfPages);
  EXPECT_EQ(CountEqualPagesAt(kConstantAddress), 0);
}

// As after execve(2) or the reuse of a PID.
TEST_F(PageOriginsTest, AnotherAddressSpaceSharesNoAnonymousPage) {
  CaptureBase("Small", "Nothing");
  StartGuest("Small", "Store");
  ChangeAndCapture();
  CompareWithBase();
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress) + CountEqualPagesAt(kConstantAddress), 0);
}

TEST_F(PageOriginsTest, RetainedProcessReleasesDataFilesAndEndsWithItsOrigins) {
  CaptureBase("File", "Nothing");
  const pid_t pid = FindSnapshotPid();
  EXPECT_TRUE(WaitUntil(
      [&] { return !absl::StrContains(GetValue(ReadProcFile(pid, "maps")), file_path_); }));
  for (const int fd : GetValue(ListProcDirectory(getpid(), "fd"))) {
    EXPECT_NE(ReadProcLink(getpid(), absl::StrCat("fd/", fd)).value_or(""), file_path_);
  }
  EXPECT_EQ(GetValue(ReadProcFile(pid, "oom_score_adj")), "1000\n");
  EXPECT_EQ(waitpid(pid, nullptr, WNOHANG), 0);
  base_.reset();
  EXPECT_EQ(waitpid(pid, nullptr, 0), pid);
}

class KernelActivityTest : public PageOriginsTest {
 protected:
  void SetUp() override {
    PageOriginsTest::SetUp();
    if (std::getenv("FLOCKFORK_EMULATED") == nullptr) {
      GTEST_SKIP() << "needs the swap space and kernel settings of the emulated stage";
    }
  }
};

TEST_F(KernelActivityTest, PagesInTheSameSwapSlotAreEqual) {
  CaptureBase("Small_PageOut", "Store_PageOut");
  ReclaimMemory(FindSnapshotPid(), kRangeBytes);
  ChangeAndCapture();
  ASSERT_GE(ParseNumber(FindField(GetValue(ReadProcFile(guest_pid_, "status")), "VmSwap")) << 10,
            kRangeBytes);
  CompareWithBase();
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress), kHalfPages);
}

TEST_F(KernelActivityTest, CompactionMakesNoChangedPageEqual) {
  const std::jthread compactor([](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      EXPECT_OK(WriteTextFile("/proc/sys/vm/compact_memory", "1"));
      std::this_thread::sleep_for(1ms);
    }
  });
  CaptureBase("Small", "Store");
  for (int round = 0; round < 5; ++round) {
    ChangeAndCapture();
    CompareWithBase();
    EXPECT_GT(CountEqualPagesAt(kChangingAddress), 0);
    RetainAsBase();
  }
}

TEST_F(KernelActivityTest, MergedPagesAreNotEqual) {
  const auto write_setting = [](const std::string& name, const char* value) {
    EXPECT_OK(WriteTextFile("/sys/kernel/mm/ksm/" + name, value));
  };
  // The collapse gives the guest new frames with the bytes of the base's frames.
  CaptureBase("Mergeable", "StoreOnce_Collapse");
  ChangeAndCapture();
  write_setting("pages_to_scan", "10000");
  write_setting("run", "1");
  const absl::Cleanup stop_merging = [&] { write_setting("run", "0"); };
  ASSERT_TRUE(WaitUntil(
      [] { return ParseNumber(GetValue(ReadTextFile("/sys/kernel/mm/ksm/pages_shared"))) > 0; }));
  CompareWithBase();
  EXPECT_EQ(CountEqualPagesAt(kChangingAddress), 0);
}

}  // namespace
}  // namespace flockfork
