#include "storage/url_input.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>
#include <gmock/gmock.h>

#include <atomic>
#include <future>

#include "base/socket_io.h"
#include "base/test_support.h"

namespace flockfork {
namespace {

using ::testing::HasSubstr;

constexpr char kContent[] = ">first\nACGT\n>second\nTTGA\n";

enum class ServerKind : uint8_t { kRanges, kS3, kLength, kChunks, kClose, kRejectsRanges };

// Maps the regular reply to the bytes that are sent before the connection is closed.
using ReplyFault = std::function<std::string(const std::string& reply)>;

std::string FormatReply(const std::string& status, const std::string& headers = "",
                        const std::string& body = "") {
  return absl::StrFormat("HTTP/1.1 %s\r\nConnection: close\r\n%sContent-Length: %d\r\n\r\n%s",
                         status, headers, body.size(), body);
}

std::string AnswerRequest(ServerKind kind, const std::string& content, const std::string& request) {
  const size_t range_offset = request.find("Range: bytes=");
  const bool has_ranges = kind == ServerKind::kRanges || kind == ServerKind::kS3;
  if (range_offset != std::string::npos &&
      (kind == ServerKind::kRejectsRanges || (has_ranges && content.empty()))) {
    return FormatReply("416 Range",
                       absl::StrCat("Content-Range: bytes */", content.size(), "\r\n"));
  }
  if (range_offset != std::string::npos && has_ranges) {
    // A range starts at 0, and has one byte or all.
    const size_t size = absl::StrContains(request, "bytes=0-0\r") ? 1 : content.size();
    return FormatReply("206 Part",
                       absl::StrFormat("ETag: \"a\"\r\nContent-Range: bytes 0-%d/%d\r\n", size - 1,
                                       content.size()),
                       content.substr(0, size));
  }
  if (kind == ServerKind::kClose) return "HTTP/1.0 200 OK\r\nConnection: close\r\n\r\n" + content;
  if (kind != ServerKind::kChunks) return FormatReply("200 OK", "ETag: \"a\"\r\n", content);
  return absl::StrCat(
      "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n",
      content.empty() ? "" : absl::StrFormat("%x\r\n%s\r\n", content.size(), content), "0\r\n\r\n");
}

// Answers one request on each connection to a loopback port.
class TestServer {
 public:
  explicit TestServer(std::function<std::string(const std::string& request)> answer_request) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t address_bytes = sizeof address;
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    FF_CHECK(bind(listener_.Get(), generic_address, address_bytes) == 0);
    FF_CHECK(listen(listener_.Get(), SOMAXCONN) == 0);
    FF_CHECK(getsockname(listener_.Get(), generic_address, &address_bytes) == 0);
    url_ = absl::StrCat("http://127.0.0.1:", ntohs(address.sin_port));
    thread_ = std::jthread([this, answer_request = std::move(answer_request)] {
      while (true) {
        const UniqueFd connection(accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
        if (!connection.IsValid()) return;
        std::string request;
        for (char byte = 0;
             !request.ends_with("\r\n\r\n") && read(connection.Get(), &byte, 1) > 0;) {
          request += byte;
        }
        const std::string reply = answer_request(request);
        SendAll(connection.Get(), reply.data(), reply.size());
      }
    });
  }
  TestServer(const TestServer&) = delete;
  ~TestServer() { shutdown(listener_.Get(), SHUT_RDWR); }

  const std::string& GetUrl() const { return url_; }

 private:
  const UniqueFd listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string url_;
  std::jthread thread_;
};

absl::StatusOr<std::string> DownloadUrl(const std::string& url, StorageAccess access = {}) {
  access.credentials.add_urls(url);
  FF_ASSIGN_OR_RETURN(const UrlDescription description, DescribeUrl(url, access));
  FF_ASSIGN_OR_RETURN(const std::unique_ptr<InputStream> stream,
                      OpenUrlStream(description, [&] { return access; }));
  std::string content;
  for (std::array<char, 64> buffer{};;) {
    FF_ASSIGN_OR_RETURN(const size_t byte_count, stream->ReadBytes(buffer));
    if (byte_count == 0) return content;
    content.append(buffer.data(), byte_count);
  }
}

class UrlReplyTest : public ::testing::TestWithParam<ServerKind> {
 protected:
  static constexpr int kMaxRequestCount = 3;

  static absl::StatusOr<std::string> DownloadWithFault(const std::string& content, int faulty_index,
                                                       const ReplyFault& fault) {
    int request_index = 0;
    const TestServer server([&](const std::string& request) {
      const std::string reply = AnswerRequest(GetParam(), content, request);
      return request_index++ == faulty_index ? fault(reply) : reply;
    });
    StorageAccess access;
    access.credentials.set_endpoint_url(server.GetUrl());
    return DownloadUrl(GetParam() == ServerKind::kS3 ? "s3://bucket/a" : server.GetUrl(), access);
  }
};

TEST_P(UrlReplyTest, ReplyThatIsCutAtAnyByteOnlyDelays) {
  constexpr size_t kMaxReplyBytes = 144;
  constexpr size_t kConcurrentDownloadCount = 17;
  for (int index = 0; index < kMaxRequestCount; ++index) {
    std::vector<std::future<absl::StatusOr<std::string>>> downloads;
    for (size_t size = 0; size < kMaxReplyBytes; ++size) {
      downloads.push_back(std::async(std::launch::async, DownloadWithFault, kContent, index,
                                     [=](const std::string& reply) {
                                       EXPECT_LT(reply.size(), kMaxReplyBytes);
                                       return reply.substr(0, size);
                                     }));
      if (size >= kConcurrentDownloadCount) downloads[size - kConcurrentDownloadCount].wait();
    }
    for (size_t size = 0; size < kMaxReplyBytes; ++size) {
      const absl::StatusOr<std::string> content = downloads[size].get();
      EXPECT_EQ(content.value_or(content.status().ToString()), kContent)
          << "request " << index << ", cut at byte " << size;
    }
  }
}

TEST_P(UrlReplyTest, WrongReplyNeverGivesOtherBytes) {
  const std::string replies[] = {
      FormatReply("200 OK"),
      FormatReply("200 OK", "ETag: \"a\"\r\n"),
      FormatReply("204 No Content"),
      FormatReply("206 Part", "ETag: \"a\"\r\n", ">"),
      FormatReply("206 Part", "ETag: \"a\"\r\nContent-Range: bytes 0-0/0\r\n", ">"),
      FormatReply("206 Part", "ETag: \"a\"\r\nContent-Range: bytes 0-0/1\r\n", ">"),
      FormatReply("206 Part", "ETag: \"a\"\r\nContent-Range: 0\r\n", ">"),
      FormatReply("302 Found"),
      FormatReply("403 Forbidden"),
      FormatReply("416 Range"),
      FormatReply("416 Range", "Content-Range: bytes */0\r\n"),
      "HTTP/1.1 100 Continue\r\n\r\n",
      "HTTP/1.1 200 OK\r\nContent-Length: many\r\n\r\n",
      "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
      "HTTP/1.1 200 OK\r\n\r\n",
      "<html>no status line</html>\n"};
  for (int index = 0; index < kMaxRequestCount; ++index) {
    for (const std::string& reply : replies) {
      EXPECT_EQ(
          DownloadWithFault(kContent, index, [&](const auto&) { return reply; }).value_or(kContent),
          kContent)
          << "request " << index << " got " << reply;
    }
  }
}

TEST_P(UrlReplyTest, DelayedReplyIsAccepted) {
  for (int index = 0; index < kMaxRequestCount; ++index) {
    EXPECT_EQ(GetValue(DownloadWithFault(kContent, index,
                                         [](const std::string& reply) {
                                           std::this_thread::sleep_for(200ms);
                                           return reply;
                                         })),
              kContent);
  }
}

TEST_P(UrlReplyTest, EmptyResourceIsEmpty) {
  EXPECT_EQ(GetValue(DownloadWithFault("", /*faulty_index=*/-1, nullptr)), "");
}

INSTANTIATE_TEST_SUITE_P(Servers, UrlReplyTest,
                         ::testing::Values(ServerKind::kRanges, ServerKind::kS3,
                                           ServerKind::kLength, ServerKind::kChunks,
                                           ServerKind::kClose, ServerKind::kRejectsRanges));

TEST(UrlInputTest, ServerCanLimitTheSizeOfARange) {
  const std::string content = kContent;
  const TestServer server([&](const std::string& request) {
    const size_t offset = std::stoul(request.substr(request.find("bytes=") + strlen("bytes=")));
    return FormatReply("206 Part",
                       absl::StrFormat("ETag: \"a\"\r\nContent-Range: bytes %d-%d/%d\r\n", offset,
                                       offset, content.size()),
                       content.substr(offset, 1));
  });
  EXPECT_EQ(GetValue(DownloadUrl(server.GetUrl())), content);
}

TEST(UrlInputTest, ChunksOverrideTheContentLength) {
  const TestServer server([](const std::string& request) {
    std::string reply = AnswerRequest(ServerKind::kChunks, kContent, request);
    return reply.insert(reply.find("Transfer-Encoding"), "Content-Length: 0\r\n");
  });
  EXPECT_EQ(GetValue(DownloadUrl(server.GetUrl())), kContent);
}

TEST(UrlInputTest, IdentityEncodingLeavesTheReplyUndelimited) {
  int request_count = 0;
  const TestServer server([&](const std::string& /*request*/) {
    const std::string reply = FormatReply("200 OK", "Transfer-Encoding: identity\r\n", kContent);
    return ++request_count == 2 ? reply.substr(0, reply.size() - 1) : reply;
  });
  EXPECT_EQ(GetValue(DownloadUrl(server.GetUrl())), kContent);
}

TEST(UrlInputTest, UndelimitedContentCanHaveTheTimeOfEachRequest) {
  int request_count = 0;
  const TestServer server([&](const std::string& request) {
    return AnswerRequest(ServerKind::kClose, absl::StrCat(++request_count, kContent), request);
  });
  EXPECT_EQ(GetValue(DownloadUrl(server.GetUrl())), absl::StrCat(2, kContent));
}

TEST(UrlInputTest, StreamOfAnotherVersionFails) {
  int request_count = 0;
  const TestServer server([&](const std::string&) {
    return FormatReply("200 OK", absl::StrCat("ETag: \"", ++request_count, "\"\r\n"), kContent);
  });
  EXPECT_THAT(DownloadUrl(server.GetUrl()).status().ToString(), HasSubstr("has changed"));
}

TEST(UrlInputTest, RedirectToHttpsUsesItsProxyWhoseRefusalIsFinal) {
  std::atomic<int> connect_count = 0;
  const TestServer proxy([&](const std::string& request) {
    connect_count += static_cast<int>(request.starts_with("CONNECT"));
    return FormatReply("407 Proxy Authentication Required");
  });
  const TestServer server([](const std::string&) {
    return FormatReply("301 Moved", "Location: https://127.0.0.1:1/a\r\n");
  });
  StorageAccess access;
  access.credentials.set_https_proxy(proxy.GetUrl());
  EXPECT_THAT(DownloadUrl(server.GetUrl(), access).status().ToString(), HasSubstr("407"));
  EXPECT_EQ(connect_count, 1);
}

}  // namespace
}  // namespace flockfork
