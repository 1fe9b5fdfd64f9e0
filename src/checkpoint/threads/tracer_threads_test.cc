#include "checkpoint/threads/tracer_threads.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>

namespace flockfork {
namespace {

// The kernel wakes a joining thread, then closes the exiting thread's files, and then detaches.
TEST(TracerThreadTest, TraceesAreDetachedAfterTheDestructor) {
  const pid_t child_pid = fork();
  ASSERT_GE(child_pid, 0);
  if (child_pid == 0) _exit(pause());
  {
    const TracerThread tracer([child_pid] {
      EXPECT_EQ(ptrace(PTRACE_SEIZE, child_pid, 0, 0), 0);
      EXPECT_EQ(unshare(CLONE_FILES), 0);
      EXPECT_EQ(fallocate(memfd_create("slow_to_close", MFD_CLOEXEC), 0, 0, 64 << 20), 0);
    });
  }
  EXPECT_EQ(ptrace(PTRACE_SEIZE, child_pid, 0, 0), 0);
  kill(child_pid, SIGKILL);
  EXPECT_EQ(waitpid(child_pid, nullptr, 0), child_pid);
}

}  // namespace
}  // namespace flockfork
