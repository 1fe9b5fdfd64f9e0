#include "transport/runtime/udp_socket.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <thread>

#include "base/test_support.h"

namespace flockfork {
namespace {

TEST(UdpSocketTest, BindWaitsUntilThePreviousOwnerClosesThePort) {
  auto previous_socket = UdpSocket::Bind({INADDR_LOOPBACK, 0});
  ASSERT_OK(previous_socket.status());
  const auto endpoint = previous_socket->GetLocalEndpoint();
  ASSERT_OK(endpoint.status());
  const std::jthread owner(
      [owned_socket = std::move(previous_socket)] { std::this_thread::sleep_for(200ms); });
  ASSERT_OK(UdpSocket::Bind(*endpoint).status());
}

}  // namespace
}  // namespace flockfork
