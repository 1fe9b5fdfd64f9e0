// Failures of a restore. tests/state covers restores that succeed. These tests need root.
#include "restore/clone_process.h"

#include <absl/container/flat_hash_set.h>
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "process/platform.h"
#include "restore/process_id.h"
#include "restore/test_descriptor.h"

namespace flockfork {
namespace {

proto::Descriptor MakeRestorableDescriptor() {
  proto::Descriptor descriptor = MakeTestDescriptor();
  *descriptor.mutable_platform() = DetectPlatform();
  descriptor.clear_kernel_mappings();
  // These need served files.
  descriptor.clear_memory_files();
  descriptor.mutable_mappings()->RemoveLast();
  descriptor.mutable_open_files()->DeleteSubrange(1, 1);
  FF_CHECK(google::protobuf::TextFormat::ParseFromString(R"(
    start_code: 0x200000 end_code: 0x201000 start_data: 0x201000 end_data: 0x201000
    start_brk: 0x201000 brk: 0x201000 start_stack: 0x202000
    arg_start: 0x202000 arg_end: 0x202000 env_start: 0x202000 env_end: 0x202000
  )",
                                                         descriptor.mutable_address_space()));
  return descriptor;
}

absl::Status RestoreUntilPager(CloneProcess& clone) {
  const proto::Descriptor descriptor = MakeRestorableDescriptor();
  return clone.Restore({.descriptor = descriptor,
                        .deadline = Clock::now() + 1min,
                        .attach_pager = [](CloneUserfaultfds, pid_t, int) {
                          return absl::CancelledError("reached the pager");
                        }});
}

TEST(CloneProcessTest, FailedRestoreKillsTheClone) {
  const auto clone = CloneProcess::CreateNamespaces().value();
  EXPECT_EQ(RestoreUntilPager(*clone), absl::CancelledError("reached the pager"));
  EXPECT_EQ(clone->WaitForExit(), SIGKILL);
}

// Nobody answers the fault on the page that the restorer populates for the futex.
TEST(CloneProcessTest, DeadlineEndsARestoreThatWaitsForAPage) {
  proto::Descriptor descriptor = MakeRestorableDescriptor();
  descriptor.mutable_threads(0)->add_futex_page_addresses(
      descriptor.layout().memory_extents(0).address());
  *descriptor.add_threads() = descriptor.threads(0);
  descriptor.mutable_threads(1)->set_tid(descriptor.threads(0).tid() + 1);
  const auto clone = CloneProcess::CreateNamespaces().value();
  CloneUserfaultfds userfaultfds;
  const auto attach_pager = [&](CloneUserfaultfds fds, pid_t, int) {
    userfaultfds = std::move(fds);
    return absl::OkStatus();
  };
  EXPECT_EQ(clone->Restore({.descriptor = descriptor,
                            .stdout_fd = STDERR_FILENO,
                            .stderr_fd = STDERR_FILENO,
                            .deadline = Clock::now() + 500ms,
                            .attach_pager = attach_pager}),
            absl::DeadlineExceededError("the clone's restore did not finish before the deadline"));
  EXPECT_EQ(clone->WaitForExit(), SIGKILL);
}

TEST(CloneProcessTest, KillAtAnyInstantFailsOnlyTheRestore) {
  for (int index = 0; index < 100; ++index) {
    const auto clone = CloneProcess::CreateNamespaces().value();
    const std::jthread killer([&] {
      std::this_thread::sleep_for((index - 10) * 20us);
      clone->Kill();
    });
    if (index < 10) clone->WaitForExit();  // The files of init in /proc are empty from now on.
    EXPECT_FALSE(RestoreUntilPager(*clone).ok());
  }
}

TEST(ProcessIdTest, DiffersFromThatOfTheCaptureChildsParent) {
  proto::Descriptor descriptor;
  descriptor.set_parent_pid(100);
  descriptor.add_threads()->set_tid(101);
  EXPECT_EQ(FindUnusedPid(descriptor, 100), 102);
}

constexpr pid_t kParentPid = 100;

pid_t GetAssignedPid(const ProcessIdIndex& index) {
  proto::Descriptor descriptor = MakeTestDescriptor();
  descriptor.set_parent_pid(kParentPid);
  FF_CHECK(AssignProcessId(descriptor, index).ok());
  return descriptor.threads(0).tid();
}

// With random IDs below 32,768, about a thousand of these would collide.
TEST(ProcessIdTest, ProcessesOfAForkHaveDistinctIds) {
  absl::flat_hash_set<pid_t> pids;
  for (uint64_t clone_index = 500; clone_index < 500 + 256; ++clone_index) {
    for (uint32_t process_index = 0; process_index < 32; ++process_index) {
      pids.insert(GetAssignedPid({clone_index, process_index}));
    }
  }
  EXPECT_EQ(pids.size(), 256 * 32);
}

TEST(ProcessIdTest, ChildrenOfDifferentClonesHaveDistinctIds) {
  absl::flat_hash_set<pid_t> pids;
  for (uint64_t clone_index = 500; clone_index < 500 + 64; ++clone_index) {
    const absl::StatusOr<pid_t> last_pid = SelectLastPid(MakeTestDescriptor(), {clone_index});
    ASSERT_TRUE(last_pid.ok());
    for (pid_t offset = 1; offset <= 170; ++offset) pids.insert(*last_pid + offset);
  }
  EXPECT_EQ(pids.size(), 64 * 170);
}

TEST(ProcessIdTest, NoIndexGivesAReservedId) {
  for (uint64_t clone_index = 0; clone_index <= kParentPid; ++clone_index) {
    const pid_t pid = GetAssignedPid({clone_index});
    EXPECT_TRUE(pid > 1 && pid != kParentPid) << pid;
  }
}

}  // namespace
}  // namespace flockfork
