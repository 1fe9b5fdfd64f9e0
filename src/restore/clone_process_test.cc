// Failures of a restore. tests/state covers restores that succeed. These tests need root.
#include "restore/clone_process.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "checkpoint/platform.h"
#include "restore/test_descriptor.h"

namespace flockfork {
namespace {

// The test descriptor has no code, so a restore fails at the latest in attach_pager.
absl::Status RestoreUntilPager(CloneProcess& clone) {
  proto::Descriptor descriptor = MakeTestDescriptor();
  *descriptor.mutable_platform() = DetectPlatform();
  descriptor.clear_kernel_mappings();
  return clone.Restore({.descriptor = descriptor,
                        .deadline = Clock::now() + 1min,
                        .attach_pager = [](CloneUserfaultfds, pid_t, int) {
                          return absl::CancelledError("reached the pager");
                        }});
}

TEST(CloneProcessTest, FailedRestoreKillsTheClone) {
  const auto clone = CloneProcess::CreateShell().value();
  EXPECT_EQ(RestoreUntilPager(*clone), absl::CancelledError("reached the pager"));
  EXPECT_EQ(clone->WaitForExit(), SIGKILL);
}

TEST(CloneProcessTest, KillAtAnyInstantFailsOnlyTheRestore) {
  for (int index = 0; index < 100; ++index) {
    const auto clone = CloneProcess::CreateShell().value();
    const std::jthread killer([&] {
      std::this_thread::sleep_for((index - 10) * 20us);
      clone->Kill();
    });
    if (index < 10) clone->WaitForExit();  // The files of init in /proc are empty from now on.
    EXPECT_FALSE(RestoreUntilPager(*clone).ok());
  }
}

}  // namespace
}  // namespace flockfork
