// Captures of a real process. These tests need root.
#include "checkpoint/snapshot.h"

#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <thread>

#include "base/socket_io.h"
#include "checkpoint/confinement/confinement.h"
#include "checkpoint/confinement/snapshot_checks.h"
#include "checkpoint/memory/startup_pages.h"
#include "checkpoint/testing/test_guest.h"
#include "process/process_socket.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr int kInterruptionCount = 150;
constexpr uint64_t kHalfPageCount = kTestGuestMemoryBytes / 2 / kPageSize;

UniqueFd ConnectGuest(int control_fd, char command = 0) {
  SocketPair sockets = CreateProcessSocketPair().value();
  EXPECT_EQ(SendAll(control_fd, &command, 1, sockets.remote.Get()), 0);
  return std::move(sockets.local);
}

class SnapshotTest : public testing::Test {
 protected:
  void SetUp() override {
    SocketPair sockets = CreateProcessSocketPair().value();
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, sockets.remote.Get(), STDIN_FILENO);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    char path[] = TEST_GUEST_PATH;
    char* arguments[] = {path, nullptr};
    ASSERT_EQ(posix_spawn(&guest_pid_, path, &actions, nullptr, arguments, environ), 0);
    posix_spawn_file_actions_destroy(&actions);
    control_ = std::move(sockets.local);
    request_ = {.guest = {.pid = guest_pid_}, .deadline = Clock::now() + 5min};
  }

  void TearDown() override { EndGuest(); }

  void EndGuest() {
    if (guest_pid_ == 0) return;
    kill(guest_pid_, SIGKILL);
    waitpid(std::exchange(guest_pid_, 0), nullptr, 0);
  }

  absl::StatusOr<TestGuestReport> ReceiveReport() {
    return ReceiveMessage<TestGuestReport>(control_.Get(), Clock::now() + 1min);
  }

  // Also verifies that the guest continues, and has consumed exactly the daemon's commands.
  absl::StatusOr<std::unique_ptr<Snapshot>> CaptureGuest() {
    UniqueFd connection = ConnectGuest(control_.Get());
    request_.connection_fd = connection.Get();
    auto snapshot = Snapshot::Capture(request_);
    connection.Reset();
    const TestGuestReport report = ReceiveReport().value();
    EXPECT_EQ(report.agent_result, 0);
    EXPECT_FALSE(report.has_unread_bytes);
    return snapshot;
  }

  Duration MeasureCapture() {
    EXPECT_TRUE(CaptureGuest().ok());  // The first one includes the guest's start.
    return 2 * CaptureGuest().value()->GetPauseDuration();
  }

  static PageIndex FindFirstPage(const Snapshot& snapshot) {
    for (const auto& extent : snapshot.GetDescriptor().layout().memory_extents()) {
      if (extent.address() == kTestGuestAddress) return extent.first_page();
    }
    ADD_FAILURE() << "the layout has no extent at kTestGuestAddress";
    return 0;
  }

  // Returns the zero runs within the guest's test memory, relative to its first page.
  static std::vector<PageRange> FindZeroRuns(const Snapshot& snapshot) {
    std::vector<PageRange> runs;
    for (const proto::PageRun& run : snapshot.GetDescriptor().layout().zero_runs()) {
      const PageIndex page = run.first_page() - FindFirstPage(snapshot);
      if (page < 2 * kHalfPageCount) runs.push_back({page, run.page_count()});
    }
    return runs;
  }

  pid_t guest_pid_ = 0;
  UniqueFd control_;
  CaptureRequest request_;
};

TEST_F(SnapshotTest, KeepsTheForkInstantAfterTheGuestWritesAndExits) {
  const std::unique_ptr<Snapshot> snapshot = CaptureGuest().value();
  EndGuest();
  std::vector<std::byte> bytes(kTestGuestMemoryBytes, std::byte{7});
  ASSERT_EQ(snapshot->ReadPages(FindFirstPage(*snapshot), bytes), absl::OkStatus());
  std::vector<std::byte> expected(kTestGuestMemoryBytes / 2, std::byte{1});
  expected.resize(kTestGuestMemoryBytes);
  EXPECT_TRUE(bytes == expected);
  EXPECT_TRUE(absl::IsOutOfRange(
      snapshot->ReadPages(snapshot->GetDescriptor().layout().page_count() - 1, bytes)));
}

TEST_F(SnapshotTest, ReadingDoesNotBreakCopyOnWrite) {
  const std::unique_ptr<Snapshot> snapshot = CaptureGuest().value();
  std::vector<std::byte> bytes(kTestGuestMemoryBytes);
  ASSERT_EQ(snapshot->ReadPages(FindFirstPage(*snapshot), bytes), absl::OkStatus());
  const std::string totals = ReadProcFile(guest_pid_, "smaps_rollup").value();
  EXPECT_GE(ParseNumber(FindField(totals, "Shared_Dirty")) * 1024,
            kTestGuestMemoryBytes / 2 - kPageSize);
}

TEST_F(SnapshotTest, RecordsUntouchedAndWholeScratchPagesAsZero) {
  request_.scratch_ranges = {{kTestGuestAddress + 1, 3 * kPageSize}, {UINT64_MAX - 5, 100}};
  EXPECT_THAT(FindZeroRuns(*CaptureGuest().value()),
              testing::ElementsAre(PageRange{1, 2}, PageRange{kHalfPageCount, kHalfPageCount}));
}

TEST_F(SnapshotTest, ResumePagesAreFewAndIncludeTheCallersCodeAndStack) {
  const proto::Descriptor descriptor = CaptureGuest().value()->GetDescriptor();
  user_regs_struct registers{};
  ASSERT_EQ(descriptor.threads(0).tid(), descriptor.calling_tid());
  std::memcpy(&registers, descriptor.threads(0).registers().data(), sizeof registers);
  const RangeSet ranges = PredictResumeRanges(descriptor);
  for (const uint64_t address : {registers.rip, registers.rsp, registers.rdi}) {
    EXPECT_FALSE(ranges.FindOverlaps({address, 1}).empty()) << std::hex << address;
  }
  uint64_t page_count = 0;
  for (const auto& run : descriptor.layout().resume_runs()) page_count += run.page_count();
  EXPECT_GE(page_count, 3);
  EXPECT_LE(page_count, 6 + 2 * descriptor.threads_size());
}

TEST_F(SnapshotTest, DoesNotRecordUnfetchedPagesAsZero) {
  request_.describe_inherited_memory = [](uint64_t /*marker_address*/) {
    return InheritedMemory{{{kTestGuestAddress + kTestGuestMemoryBytes / 2, kPageSize}}};
  };
  EXPECT_THAT(FindZeroRuns(*CaptureGuest().value()),
              testing::ElementsAre(PageRange{kHalfPageCount + 1, kHalfPageCount - 1}));
}

TEST_F(SnapshotTest, RefusesAProcessOfAnotherUser) {
  request_.guest.uid = 54321;
  EXPECT_THAT(std::string(CaptureGuest().status().message()),
              testing::HasSubstr("has a user or group ID other than uid=54321"));
}

TEST_F(SnapshotTest, LandlockCheckInjectsNoCallIntoAProcessOfAnotherUser) {
  ASSERT_EQ(CaptureGuest().status(), absl::OkStatus());  // Waits for the guest's start.
  absl::Status status;
  std::thread([&] {
    status = CheckSnapshotConfinement({.uid = 54321}, proto::Descriptor(), guest_pid_,
                                      /*syscall_address=*/0, Clock::now() + 1min);
  }).join();
  EXPECT_THAT(std::string(status.message()),
              testing::HasSubstr("has a user or group ID other than uid=54321"));
}

TEST_F(SnapshotTest, SnapshotMustHaveTheProgramAndCapabilitiesOfTheGuest) {
  proto::Descriptor descriptor = CaptureGuest().value()->GetDescriptor();
  EXPECT_EQ(CheckSnapshotIdentity(request_.guest, descriptor, guest_pid_), absl::OkStatus());
  EXPECT_TRUE(
      absl::IsPermissionDenied(CheckSnapshotIdentity(request_.guest, descriptor, getpid())));
  for (proto::Thread& thread : *descriptor.mutable_threads()) thread.clear_credentials();
  EXPECT_TRUE(
      absl::IsPermissionDenied(CheckSnapshotIdentity(request_.guest, descriptor, guest_pid_)));
}

TEST_F(SnapshotTest, CaptureEndsBeforeTheDeadlineWheneverTheGuestIsKilled) {
  const Duration capture_duration = MeasureCapture();
  constexpr int kKillCount = 30;
  for (int index = 0; index < kKillCount; ++index) {
    const UniqueFd connection = ConnectGuest(control_.Get());
    request_.connection_fd = connection.Get();
    request_.deadline = Clock::now() + 30s;
    std::thread killer([&] {
      std::this_thread::sleep_for(capture_duration * index / kKillCount);
      kill(guest_pid_, SIGKILL);
    });
    const absl::Status status = Snapshot::Capture(request_).status();
    killer.join();
    ASSERT_FALSE(absl::IsDeadlineExceeded(status)) << status;
    EndGuest();
    SetUp();
    ASSERT_EQ(CaptureGuest().status(), absl::OkStatus());  // Waits for the guest's start.
  }
}

// A running guest could execute a set-user-ID program, whose files and memory would be captured.
TEST_F(SnapshotTest, GuestStaysStoppedWhileItsFilesAndMappingsAreRead) {
  std::string status_text;
  request_.describe_inherited_memory = [&](uint64_t /*marker_address*/) {
    status_text = ReadProcFile(guest_pid_, "status").value();
    return InheritedMemory();
  };
  ASSERT_EQ(CaptureGuest().status(), absl::OkStatus());
  EXPECT_EQ(FindField(status_text, "State"), "t (tracing stop)");
}

// The files and mappings are listed during the queries, whose code the guest supplies.
TEST_F(SnapshotTest, FailsIfAQueryLeavesAThreadRunning) {
  const UniqueFd connection = ConnectGuest(control_.Get(), kStartThreadInQuery);
  request_.connection_fd = connection.Get();
  EXPECT_EQ(Snapshot::Capture(request_).status(),
            absl::PermissionDeniedError("the guest started a thread while it was paused"));
}

TEST_F(SnapshotTest, GuestContinuesWheneverTheDeadlineExpires) {
  const Duration capture_duration = MeasureCapture();
  int failure_count = 0;
  for (int index = 0; index < kInterruptionCount; ++index) {
    request_.deadline = Clock::now() + capture_duration * index / kInterruptionCount;
    const absl::Status status = CaptureGuest().status();
    ASSERT_TRUE(status.ok() || absl::IsDeadlineExceeded(status)) << status;
    failure_count += status.ok() ? 0 : 1;
  }
  EXPECT_GT(failure_count, 0);
}

TEST_F(SnapshotTest, GuestContinuesWheneverTheDaemonIsKilled) {
  const Duration capture_duration = MeasureCapture();
  int interrupted_count = 0;
  for (int index = 0; index < kInterruptionCount; ++index) {
    const pid_t daemon_pid = fork();
    if (daemon_pid == 0) {
      const UniqueFd connection = ConnectGuest(control_.Get());
      request_.connection_fd = connection.Get();
      std::thread([&] {
        std::this_thread::sleep_for(capture_duration * index / kInterruptionCount);
        raise(SIGKILL);
      }).detach();
      Snapshot::Capture(request_).IgnoreError();
      raise(SIGKILL);
    }
    ASSERT_EQ(waitpid(daemon_pid, nullptr, 0), daemon_pid);
    const absl::StatusOr<TestGuestReport> report = ReceiveReport();
    ASSERT_TRUE(report.ok()) << "index=" << index << ": " << report.status();
    interrupted_count += report->agent_result == 0 ? 0 : 1;
  }
  EXPECT_GT(interrupted_count, 0);
}

}  // namespace
}  // namespace flockfork
