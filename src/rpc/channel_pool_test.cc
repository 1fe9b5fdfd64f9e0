#include "rpc/channel_pool.h"

#include <grpcpp/generic/generic_stub.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <string_view>
#include <thread>

#include "base/unique_fd.h"

namespace flockfork {
namespace {

using std::literals::string_view_literals::operator""sv;  // NOLINT(misc-unused-using-decls)

constexpr char kMethod[] = "/Test/Call";
constexpr std::string_view kSettingsFrame = "\0\0\0\4\0\0\0\0\0"sv;
// An HTTP/2 HEADERS frame with END_STREAM and only ":status: 200".
constexpr std::string_view kResponse = "\0\0\1\1\5\0\0\0\1\x88"sv;

TEST(ChannelArgumentsTest, StreamThatEndsWithoutAStatusFailsOnlyItsCall) {
  const UniqueFd listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof address;
  ASSERT_EQ(bind(listener.Get(), reinterpret_cast<sockaddr*>(&address), address_size), 0);
  ASSERT_EQ(getsockname(listener.Get(), reinterpret_cast<sockaddr*>(&address), &address_size), 0);
  ASSERT_EQ(listen(listener.Get(), 1), 0);
  UniqueFd connection;
  const std::jthread server([&] {
    connection = UniqueFd(accept4(listener.Get(), nullptr, nullptr, SOCK_CLOEXEC));
    EXPECT_EQ(write(connection.Get(), kSettingsFrame.data(), kSettingsFrame.size()),
              std::ssize(kSettingsFrame));
    std::string request;
    char byte = 0;
    while (!request.ends_with(kMethod) && read(connection.Get(), &byte, 1) == 1) request += byte;
    EXPECT_EQ(write(connection.Get(), kResponse.data(), kResponse.size()), std::ssize(kResponse));
  });

  const std::string target = "ipv4:127.0.0.1:" + std::to_string(ntohs(address.sin_port));
  grpc::GenericStub stub(
      grpc::CreateCustomChannel(target, grpc::InsecureChannelCredentials(),
                                MakeChannelArguments(/*keepalive_interval_ms=*/60'000)));
  grpc::ClientContext context;
  grpc::CompletionQueue queue;
  grpc::Slice slice("request");
  grpc::ByteBuffer response;
  grpc::Status status;
  const auto call = stub.PrepareUnaryCall(&context, kMethod, grpc::ByteBuffer(&slice, 1), &queue);
  call->StartCall();
  call->Finish(&response, &status, &status);
  void* tag = nullptr;
  bool is_ok = false;
  ASSERT_TRUE(queue.Next(&tag, &is_ok));
  EXPECT_EQ(status.error_code(), grpc::StatusCode::UNKNOWN) << status.error_message();
}

}  // namespace
}  // namespace flockfork
