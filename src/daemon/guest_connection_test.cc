#include "daemon/guest_connection.h"

#include <gmock/gmock.h>

#include <array>

#include "base/socket_io.h"
#include "cluster/guest_error.h"

namespace flockfork {
namespace {

using guest_protocol::ForkArguments;
using guest_protocol::Operation;
using guest_protocol::Request;

// Returns a connection whose guest has sent `values` and closed its socket.
template <typename... Values>
GuestConnection ConnectGuest(const Values&... values) {
  std::array<int, 2> fds{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, fds.data()), 0);
  const UniqueFd guest(fds[1]);
  (SendAll(guest.Get(), &values, sizeof values), ...);
  return GuestConnection(UniqueFd(fds[0]));
}

absl::StatusOr<ForkRequest> ParseFork(const ForkArguments& arguments) {
  GuestConnection connection = ConnectGuest(
      Request{.operation = Operation::kFork, .payload_bytes = sizeof arguments}, arguments);
  EXPECT_TRUE(connection.ReceiveRequest().ok());
  return connection.ReceiveForkRequest();
}

TEST(GuestConnectionTest, NamesBothVersionsOfAMismatch) {
  const absl::Status status = ConnectGuest(uint32_t{7}).ReceiveRequest().status();
  EXPECT_EQ(GetGuestErrorNumber(status), EPROTO);
  EXPECT_THAT(std::string(status.message()),
              testing::HasSubstr("version 7 and flockforkd version 4"));
}

TEST(GuestConnectionTest, IncompleteRequestTimesOutAndCannotBeCompletedLater) {
  const Request request;
  for (const size_t sent_bytes : {size_t{0}, sizeof request - 1}) {
    std::array<int, 2> fds{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, fds.data()), 0);
    GuestConnection connection{UniqueFd(fds[0])};
    const UniqueFd guest(fds[1]);
    ASSERT_EQ(SendAll(guest.Get(), &request, sent_bytes), 0);
    EXPECT_TRUE(absl::IsDeadlineExceeded(connection.ReceiveRequest(10ms).status()));
    EXPECT_EQ(SendAll(guest.Get(), &request, sizeof request), -EPIPE);
  }
}

TEST(GuestConnectionTest, RequestThatIsQueuedAtTheTimeoutIsServed) {
  EXPECT_EQ(ConnectGuest(Request{}).ReceiveRequest(0ms).status(), absl::OkStatus());
}

TEST(GuestConnectionTest, RejectsAForkIdThatCouldNameAnotherKey) {
  EXPECT_EQ(
      GetGuestErrorNumber(ConnectGuest(Request{.fork_id = "../hosts"}).ReceiveRequest().status()),
      EINVAL);
}

TEST(GuestConnectionTest, FillsInDefaultsAndEnforcesLimits) {
  const guest_protocol::ForkArguments arguments = ParseFork({.clone_count = 4})->arguments;
  EXPECT_EQ(arguments.min_clone_count, 4);
  EXPECT_EQ(arguments.max_attempts, 3);
  EXPECT_EQ(arguments.timeout_ms, 5000);
  EXPECT_EQ(ParseFork({.clone_count = 257}).status().message(),
            "clone_count=257 is outside the range 1 to 256");
  EXPECT_FALSE(ParseFork({.clone_count = 1, .scratch_range_count = 1}).ok());
}

TEST(GuestConnectionTest, ChunkedResultWithoutItsEndMarkerIsAnError) {
  GuestConnection connection =
      ConnectGuest(Request{.operation = Operation::kCommitResult,
                           .payload_bytes = guest_protocol::kChunkedPayload},
                   uint64_t{4}, uint32_t{0});
  ASSERT_TRUE(connection.ReceiveRequest().ok());
  std::array<std::byte, 16> buffer{};
  EXPECT_EQ(*connection.ReceiveResultBytes(buffer), 4U);
  EXPECT_FALSE(connection.ReceiveResultBytes(buffer).ok());
}

}  // namespace
}  // namespace flockfork
