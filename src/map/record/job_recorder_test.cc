#include "map/record/job_recorder.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "base/fd_wait.h"

namespace flockfork {
namespace {

// Plays a daemon that exits after a second, or with another status once it gets an update.
void RecordFailureAndExit(const absl::Status& error) {
  int fds[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, fds), 0);
  std::thread([daemon_fd = fds[0]] {
    if (WaitForFdEvents(daemon_fd, POLLIN, Clock::now() + 1s)) _exit(7);
    close(daemon_fd);
  }).detach();
  proto::JobRecord record;
  record.set_epoch(1);
  static auto* const recorder = new JobRecorder(UniqueFd(fds[1]), record);
  recorder->StartMonitor([] {});
  recorder->RecordFailure(error);
}

TEST(JobRecorderDeathTest, ControllerAwaitsTheRestartOfADaemonWithAnotherVersion) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const absl::Status error = absl::FailedPreconditionError(
      "this command uses admin protocol version 4, but flockforkd uses version 3");
  EXPECT_EXIT(RecordFailureAndExit(error), testing::ExitedWithCode(EXIT_FAILURE), "waiting");
}

}  // namespace
}  // namespace flockfork
