#include "restore/served_file_system.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "base/fd_wait.h"
#include "base/pidfd.h"
#include "base/test_support.h"
#include "files/view/fuse_server.h"
#include "process/process_socket.h"
#include "restore/confinement/clone_namespace.h"
#include "restore/test_descriptor.h"

namespace flockfork {
namespace {

class LostPageSource : public PageSource {
 public:
  absl::Status ReadPages(PageIndex /*first_page*/, std::span<std::byte> /*destination*/) override {
    ++read_count;
    return absl::UnavailableError("page source lost");
  }

  std::atomic<int> read_count = 0;
};

TEST(ServedFileSystemTest, WaitsOnlyOnceForALostSource) {
  std::vector<char> bytes(8 << 20);
  proto::Descriptor descriptor;
  descriptor.add_open_files()->mutable_regular_file()->mutable_contents()->set_size_bytes(
      bytes.size());
  const auto source = std::make_shared<LostPageSource>();
  const auto file_system =
      GetValue(ServedFileSystem::Mount(descriptor, source, [](const absl::Status&) {}));
  const UniqueFd file = GetValue(file_system->OpenFile(0));
  EXPECT_EQ(read(file.Get(), bytes.data(), bytes.size()), -1);
  EXPECT_EQ(source->read_count, 1);
}

class BlockedPageSource : public PageSource {
 public:
  explicit BlockedPageSource(std::function<void()> on_read) : on_read_(std::move(on_read)) {}

  absl::Status ReadPages(PageIndex /*first_page*/, std::span<std::byte> /*destination*/) override {
    on_read_();
    while (true) pause();
  }

 private:
  std::function<void()> on_read_;
};

// Acts as a daemon that reads a served file itself. Sends the PID of init to `socket_fd` once the
// server has taken the request.
[[noreturn]] void ReadBlockedFile(int socket_fd) {
  const auto clone_namespace = CloneNamespace::Create().value();
  FF_CHECK(clone_namespace->CreateGuestProcess(MakeTestDescriptor(), -1, TimePoint::max()).ok());
  proto::Descriptor descriptor;
  descriptor.add_open_files()->mutable_regular_file()->mutable_contents()->set_size_bytes(
      kPageSize);
  const auto source = std::make_shared<BlockedPageSource>([&] {
    const pid_t init_pid = clone_namespace->GetInitPid();
    FF_CHECK(SendToProcess(socket_fd, &init_pid, sizeof init_pid).ok());
  });
  const auto file_system =
      GetValue(ServedFileSystem::Mount(descriptor, source, [](const absl::Status&) {}));
  FF_CHECK(clone_namespace
               ->HoldFuseDevice(GetValue(file_system->GetServer().CreateReferences()).device.Get())
               .ok());
  const UniqueFd file = GetValue(file_system->OpenFile(0));
  // SIGKILL ends the wait for the page cache, but not that of a direct read.
  FF_CHECK(fcntl(file.Get(), F_SETFL, O_DIRECT) == 0);
  std::vector<char> bytes(kPageSize);
  _exit(read(file.Get(), bytes.data(), bytes.size()) < 0 ? EXIT_FAILURE : EXIT_SUCCESS);
}

TEST(ServedFileSystemTest, DaemonAndInitEndIfTheDaemonIsKilledInItsOwnRead) {
  const SocketPair sockets = GetValue(CreateProcessSocketPair());
  const pid_t daemon_pid = fork();
  if (daemon_pid == 0) ReadBlockedFile(sockets.remote.Get());
  const UniqueFd daemon_pidfd = GetValue(OpenPidfd(daemon_pid));
  const UniqueFd init_pidfd = GetValue(
      OpenPidfd(GetValue(ReceiveMessage<pid_t>(sockets.local.Get(), Clock::now() + 1min))));
  KillProcess(daemon_pidfd.Get());
  EXPECT_TRUE(WaitForFdEvents(daemon_pidfd.Get(), POLLIN, Clock::now() + 30s));
  EXPECT_TRUE(WaitForFdEvents(init_pidfd.Get(), POLLIN, Clock::now() + 30s));
  KillProcess(init_pidfd.Get());  // Releases the daemon if the test has failed.
  int wait_status = 0;
  EXPECT_EQ(waitpid(daemon_pid, &wait_status, 0), daemon_pid);
  EXPECT_EQ(wait_status, SIGKILL);
}

}  // namespace
}  // namespace flockfork
