#include "storage/http/http_client.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netdb.h>
#include <poll.h>

#include <atomic>

#include "base/test_support.h"
#include "storage/http/client_state.h"
#include "storage/http/test_server.h"

namespace {

constexpr char kPairName[] = "pair.test";
constexpr char kFirstHost[] = "127.0.0.2";
constexpr char kSecondHost[] = "127.0.0.3";

}  // namespace

// Gives kPairName two addresses, also in libcurl. The C library frees each entry by itself.
// NOLINTNEXTLINE(readability-*)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || strcmp(name, kPairName) != 0) return resolve(name, service, hints, result);
  const int code = resolve(kFirstHost, service, hints, result);
  return code != 0 ? code : resolve(kSecondHost, service, hints, &(*result)->ai_next);
}

namespace flockfork {
namespace {

// The chance that none of them starts at a certain one of two addresses is 2^-40.
constexpr int kRequestCount = 40;
// A test shortens only the timeout that it needs, since another one can expire under load.
constexpr HttpTimeouts kLongTimeouts{.connect = 5min, .stall = 5min};

void DropAllPackets(int fd) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &instruction};
  FF_CHECK(setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0);
}

void WaitForDisconnection(int fd) {
  for (std::array<char, 4096> buffer{}; read(fd, buffer.data(), buffer.size()) > 0;) {
  }
}

// Each idle handle would keep its order of the addresses.
void CloseIdleConnections() {
  const absl::MutexLock lock(&GetHttpClientState().mutex);
  GetHttpClientState().idle_connections.clear();
}

bool HasPenalty(const std::string& host, uint16_t port) {
  const absl::MutexLock lock(&GetHttpClientState().mutex);
  return GetHttpClientState().penalties.HasPenalty(absl::StrCat(host, ":", port), Clock::now());
}

HttpRequest MakePairRequest(const TestServer& server) {
  return {.url = absl::StrCat("http://", kPairName, ":", server.GetPort()),
          .is_first_contact = true,
          .timeouts = kLongTimeouts};
}

std::string AnswerOk(const std::string& /*request*/) { return FormatReply("200 OK"); }

enum class AddressFault : uint8_t { kDropsPackets, kRefuses, kSilent, kResets, kUnavailable };

class BadAddressTest : public ::testing::TestWithParam<AddressFault> {};

TEST_P(BadAddressTest, CostsTimeOnce) {
  const TestServer good_server(AnswerOk, kSecondHost);
  std::atomic<int> bad_count = 0;
  const TestServer bad_server(
      [&](int fd, const std::string& /*request*/) {
        ++bad_count;
        if (GetParam() == AddressFault::kSilent) WaitForDisconnection(fd);
        if (GetParam() == AddressFault::kUnavailable) {
          TestServer::SendText(fd, FormatReply("503 Unavailable"));
        } else {
          const linger reset_on_close{1, 0};
          setsockopt(fd, SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof reset_on_close);
        }
      },
      kFirstHost, good_server.GetPort());
  if (GetParam() == AddressFault::kDropsPackets) DropAllPackets(bad_server.GetListener());
  if (GetParam() == AddressFault::kRefuses) shutdown(bad_server.GetListener(), SHUT_RDWR);
  HttpRequest request = MakePairRequest(good_server);
  if (GetParam() == AddressFault::kDropsPackets) request.timeouts.connect = 4s;
  if (GetParam() == AddressFault::kSilent) request.timeouts.stall = 4s;
  for (int index = 0; index < kRequestCount; ++index) {
    if (HasPenalty(kFirstHost, good_server.GetPort())) request.timeouts = kLongTimeouts;
    CloseIdleConnections();
    EXPECT_EQ(GetValue(SendHttpRequest(request, {})).status_code, 200);
  }
  EXPECT_LE(bad_count, 1);
  EXPECT_TRUE(HasPenalty(kFirstHost, good_server.GetPort()));
}

INSTANTIATE_TEST_SUITE_P(Faults, BadAddressTest,
                         ::testing::Values(AddressFault::kDropsPackets, AddressFault::kRefuses,
                                           AddressFault::kSilent, AddressFault::kResets,
                                           AddressFault::kUnavailable));

// The client remembers addresses, whose ports a later test can get again.
class StateReset : public ::testing::EmptyTestEventListener {
  void OnTestStart(const ::testing::TestInfo& /*test*/) override {
    CloseIdleConnections();
    const absl::MutexLock lock(&GetHttpClientState().mutex);
    GetHttpClientState().penalties = {};
    GetHttpClientState().servers.clear();
  }
};

[[maybe_unused]] const bool kHasStateReset =
    (::testing::UnitTest::GetInstance()->listeners().Append(new StateReset), true);

TEST(HttpClientTest, ConnectionsSpreadOverTheAddresses) {
  const TestServer first([](const std::string&) { return FormatReply("200 OK", "", "first"); },
                         kFirstHost);
  const TestServer second(AnswerOk, kSecondHost, first.GetPort());
  std::set<std::string> bodies;
  for (int index = 0; index < kRequestCount; ++index) {
    CloseIdleConnections();
    bodies.insert(GetValue(SendHttpRequest(MakePairRequest(first), {})).body);
  }
  EXPECT_EQ(bodies.size(), 2);
}

TEST(HttpClientTest, AddressWithAPenaltyIsUsedOnceTheOtherFails) {
  std::atomic<bool> is_first_good = false;
  const auto answer = [](bool is_good) { return FormatReply(is_good ? "200 OK" : "503 No"); };
  const TestServer first([&](const std::string&) { return answer(is_first_good); }, kFirstHost);
  const TestServer second([&](const std::string&) { return answer(!is_first_good); }, kSecondHost,
                          first.GetPort());
  for (int index = 0; index < 4; ++index, is_first_good = !is_first_good) {
    EXPECT_EQ(GetValue(SendHttpRequest(MakePairRequest(first), {})).status_code, 200);
  }
}

TEST(HttpClientTest, RetryUsesANewConnection) {
  int connection_count = 0;
  const TestServer server([&](int fd, const std::string& /*request*/) {
    if (++connection_count > 1) return static_cast<void>(TestServer::SendText(fd, AnswerOk("")));
    TestServer::SendText(fd, "HTTP/1.1 503 No\r\nContent-Length: 0\r\n\r\n");
    char byte = 0;
    EXPECT_EQ(read(fd, &byte, 1), 0);
  });
  EXPECT_EQ(GetValue(SendHttpRequest({.url = server.GetUrl()}, {})).status_code, 200);
}

// Sends `size_bytes`, at 50 kB/s if `is_slow`.
void SendBody(int fd, size_t size_bytes, bool is_slow) {
  TestServer::SendText(
      fd, absl::StrFormat("HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n", size_bytes));
  const std::string chunk(5000, 'x');
  for (size_t offset = 0; offset < size_bytes && TestServer::SendText(fd, chunk);
       offset += chunk.size()) {
    if (is_slow) std::this_thread::sleep_for(100ms);
  }
}

TEST(HttpClientTest, SlowDownloadIsRepeatedOrLeftToTheCaller) {
  constexpr size_t kSizeBytes = 2'000'000;
  for (const bool is_resumable : {false, true}) {
    std::atomic<int> connection_count = 0;
    const TestServer server(
        [&](int fd, const std::string&) { SendBody(fd, kSizeBytes, ++connection_count == 1); });
    const HttpRequest request{.url = server.GetUrl(),
                              .timeouts = {.stall = 1h, .rate_window = 500ms},
                              .resumable_bytes = is_resumable ? kSizeBytes : 0};
    EXPECT_EQ(GetValue(SendHttpRequest(request, {})).body_bytes < kSizeBytes, is_resumable);
    EXPECT_EQ(connection_count > 1, !is_resumable);
  }
}

TEST(HttpClientTest, ServerThatIsSlowOnAllConnectionsSucceeds) {
  const TestServer server([&](int fd, const std::string&) { SendBody(fd, 150'000, true); });
  const HttpRequest request{.url = server.GetUrl(), .timeouts = {.rate_window = 300ms}};
  EXPECT_EQ(GetValue(SendHttpRequest(request, {})).body_bytes, 150'000);
}

TEST(HttpClientTest, SlowUploadIsRepeatedRegardlessOfTheRetryTimeout) {
  const std::string body(5'000'000, 'x');
  std::atomic<int> connection_count = 0;
  const TestServer server([&](int fd, const std::string& /*request*/) {
    const bool is_slow = ++connection_count == 1;
    TestServer::SendText(fd, "HTTP/1.1 100 Continue\r\n\r\n");
    std::array<char, 5000> chunk{};
    for (size_t offset = 0; offset < body.size(); offset += chunk.size()) {
      if (recv(fd, chunk.data(), chunk.size(), MSG_WAITALL) != std::ssize(chunk)) return;
      // It drains its buffers once the client has connected again.
      pollfd listener{.fd = server.GetListener(), .events = POLLIN};
      if (is_slow) poll(&listener, 1, /*timeout=*/100);
    }
    TestServer::SendText(fd, AnswerOk(""));
  });
  const HttpRequest request{
      .method = "PUT",
      .url = server.GetUrl(),
      .body = body,
      .timeouts = {.connect = 1h, .stall = 1h, .rate_window = 500ms, .retry = -1s}};
  EXPECT_EQ(GetValue(SendHttpRequest(request, {})).status_code, 200);
  EXPECT_GT(connection_count, 1);
}

TEST(HttpClientTest, SlowRequestIsSentOnceAndNeverToASilentAddress) {
  std::atomic<int> post_count = 0;
  std::atomic<int> silent_count = 0;
  const TestServer good_server(
      [&](const std::string& request) {
        // Only the last one is slow.
        if (request.starts_with("POST") && ++post_count == kRequestCount) {
          std::this_thread::sleep_for(4s);
        }
        return AnswerOk(request);
      },
      kSecondHost);
  const TestServer silent_server(
      [&](int fd, const std::string& request) {
        ++silent_count;
        EXPECT_THAT(request, ::testing::StartsWith("HEAD"));
        WaitForDisconnection(fd);
      },
      kFirstHost, good_server.GetPort());
  HttpRequest request = MakePairRequest(good_server);
  request.method = "POST";
  request.timeouts.stall = 1s;
  request.timeouts.slow_reply = 1h;
  for (int index = 0; index < kRequestCount; ++index) {
    CloseIdleConnections();
    EXPECT_EQ(GetValue(SendHttpRequest(request, {})).status_code, 200);
  }
  EXPECT_EQ(post_count, kRequestCount);
  EXPECT_GT(silent_count, 0);
}

TEST(HttpClientTest, SilentHostEndsASlowRequest) {
  UniqueFd silent_connection;
  const TestServer server([&](int fd, const std::string& request) {
    if (request.starts_with("HEAD") || silent_connection.IsValid()) {
      TestServer::SendText(fd, AnswerOk(request));
      return;
    }
    DropAllPackets(fd);
    silent_connection.Reset(dup(fd));
  });
  const HttpRequest request{
      .method = "POST", .url = server.GetUrl(), .timeouts = {.slow_reply = 1h, .silent_host = 2s}};
  EXPECT_EQ(GetValue(SendHttpRequest(request, {})).status_code, 200);
}

TEST(AddressPenaltiesTest, FastErrorsPrecedeOneTimeoutButNotForever) {
  const std::string addresses[] = {"silent", "overloaded"};
  AddressPenalties penalties;
  TimePoint now;
  penalties.RecordFailure("silent", 1h, now);
  int failure_count = 0;
  for (; penalties.SelectAddress(addresses) == "overloaded"; ++failure_count) {
    penalties.RecordFailure("overloaded", 1ms, now += 1s);
  }
  EXPECT_THAT(failure_count, ::testing::AllOf(::testing::Gt(5), ::testing::Lt(15)));
  EXPECT_FALSE(penalties.HasPenalty("silent", now + 5min));
}

TEST(RateEstimateTest, ReplacementsRepeatAFewPercentOfTheBytes) {
  constexpr uint64_t kPartBytes = 64'000'000;
  constexpr int kPartCount = 1000;
  RateEstimate estimate;
  uint64_t repeated_bytes = 0;
  for (int index = 0; index < kPartCount; ++index) {
    if (estimate.DecideReplacement(50e3, kPartBytes / 2, kPartBytes / 2)) {
      repeated_bytes += kPartBytes / 2;
    }
    EXPECT_FALSE(estimate.RecordTransfer(kPartBytes, 1s));
  }
  EXPECT_NEAR(static_cast<double>(repeated_bytes) / (kPartCount * kPartBytes), 0.03, 0.005);
  EXPECT_TRUE(estimate.RecordTransfer(100'000, 2s));
}

}  // namespace
}  // namespace flockfork
