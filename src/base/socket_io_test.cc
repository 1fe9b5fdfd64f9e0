#include "base/socket_io.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <array>

namespace flockfork {
namespace {

std::array<UniqueFd, 2> CreateSocketPair() {
  std::array<int, 2> fds{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, fds.data()), 0);
  return {UniqueFd(fds[0]), UniqueFd(fds[1])};
}

TEST(SocketIoTest, TransfersAnAttachedDescriptor) {
  const auto [sender, receiver] = CreateSocketPair();
  const UniqueFd file(open("/dev/null", O_WRONLY));
  ASSERT_EQ(SendAll(sender.Get(), "a", 1, file.Get()), 0);
  char byte = 0;
  UniqueFd attached_fd;
  ASSERT_EQ(ReceiveAll(receiver.Get(), &byte, 1, &attached_fd), 0);
  EXPECT_EQ(byte, 'a');
  EXPECT_EQ(fcntl(attached_fd.Get(), F_GETFL) & O_ACCMODE, O_WRONLY);
}

TEST(SocketIoTest, ReportsAnEarlyEndOfStream) {
  auto [sender, receiver] = CreateSocketPair();
  ASSERT_EQ(SendAll(sender.Get(), "a", 1), 0);
  sender.Reset();
  std::array<char, 2> buffer{};
  EXPECT_EQ(ReceiveAll(receiver.Get(), buffer.data(), buffer.size()), -ECONNRESET);
}

}  // namespace
}  // namespace flockfork
