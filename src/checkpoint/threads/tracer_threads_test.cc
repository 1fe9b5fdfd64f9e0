#include "checkpoint/threads/tracer_threads.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/fd_wait.h"
#include "base/pidfd.h"
#include "base/test_support.h"
#include "process/process_socket.h"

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

// Acts as a daemon whose tracer process sends its PID to `socket_fd`, and then blocks for ever.
[[noreturn]] void RunBlockedTracer(int socket_fd) {
  prctl(PR_SET_DUMPABLE, 0);
  const auto block = [socket_fd] {
    const pid_t pid = getpid();
    FF_CHECK(SendToProcess(socket_fd, &pid, sizeof pid).ok());
    while (true) pause();
  };
  // Not on the main thread, which SIGSTOP could not stop while it waits for the child.
  std::thread([&] { RunInTracerProcess(Clock::now(), block); }).join();
  _exit(EXIT_SUCCESS);
}

void CheckOverdueTracer() {
  const SocketPair sockets = GetValue(CreateProcessSocketPair());
  const pid_t daemon_pid = fork();
  if (daemon_pid == 0) RunBlockedTracer(sockets.remote.Get());
  const UniqueFd tracer_pidfd = GetValue(
      OpenPidfd(GetValue(ReceiveMessage<pid_t>(sockets.local.Get(), Clock::now() + 1min))));
  EXPECT_FALSE(WaitForFdEvents(tracer_pidfd.Get(), POLLIN, Clock::now() + 1500ms));
  kill(daemon_pid, SIGSTOP);
  const bool has_exited = WaitForFdEvents(tracer_pidfd.Get(), POLLIN, Clock::now() + 30s);
  kill(daemon_pid, has_exited ? SIGCONT : SIGKILL);
  int wait_status = 0;
  EXPECT_EQ(waitpid(daemon_pid, &wait_status, 0), daemon_pid);
  EXPECT_EQ(WTERMSIG(wait_status), SIGABRT);
}

// In a new process: after the fork(2) of one that has threads of earlier tests, ThreadSanitizer
// runs no handler of an asynchronous signal.
TEST(TracerProcessTest, OverdueTracerExitsOnlyWhileTheDaemonIsStopped) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((CheckOverdueTracer(), _exit(HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS)),
              testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace flockfork
