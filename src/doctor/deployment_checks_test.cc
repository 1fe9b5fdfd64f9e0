#include <arpa/inet.h>

#include <csignal>

#include "base/test_support.h"
#include "base/unique_fd.h"
#include "doctor/diagnosis.h"

namespace flockfork {
namespace {

TEST(DeploymentChecksTest, SignalsDoNotEndTheConnectionAttempt) {
  const UniqueFd listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size_bytes = sizeof address;
  ASSERT_EQ(bind(listener.Get(), reinterpret_cast<sockaddr*>(&address), size_bytes), 0);
  ASSERT_EQ(getsockname(listener.Get(), reinterpret_cast<sockaddr*>(&address), &size_bytes), 0);
  ASSERT_EQ(listen(listener.Get(), 0), 0);
  DaemonConfig config;
  config.address = "127.0.0.2";  // Not a member, so that only the listener is probed.
  config.data_directory = testing::TempDir();
  config.runtime_directory = testing::TempDir();
  config.etcd_endpoints = {absl::StrCat("127.0.0.1:", ntohs(address.sin_port))};

  std::signal(SIGUSR1, [](int /*signal_number*/) {});
  const std::jthread sender([target = pthread_self()](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      pthread_kill(target, SIGUSR1);
      std::this_thread::sleep_for(1ms);
    }
  });
  EXPECT_OK(DiagnoseDeployment(config).back().status);
  // The first connection fills the backlog, so the kernel ignores the next one.
  EXPECT_EQ(DiagnoseDeployment(config).back().status,
            absl::ErrnoToStatus(ETIMEDOUT, "cannot connect"));
}

}  // namespace
}  // namespace flockfork
