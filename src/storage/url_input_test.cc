#include "storage/url_input.h"

#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include <atomic>
#include <future>

#include "base/test_support.h"
#include "storage/http/test_server.h"

namespace flockfork {
namespace {

using ::testing::HasSubstr;

constexpr char kContent[] = ">first\nACGT\n>second\nTTGA\n";

enum class ServerKind : uint8_t { kRanges, kS3, kLength, kChunks, kClose, kRejectsRanges };

// Maps the regular reply to the bytes that are sent before the connection is closed.
using ReplyFault = std::function<std::string(const std::string& reply)>;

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

TEST(UrlInputTest, SlowStreamWithoutAVersionKeepsItsConnection) {
  const std::string chunk(5000, 'x');
  constexpr size_t kChunkCount = 60;  // At 50 kB/s, two rate windows.
  int request_count = 0;
  const TestServer server([&](int fd, const std::string& /*request*/) {
    TestServer::SendText(fd, absl::StrFormat("HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%d",
                                             1 + kChunkCount * chunk.size(), ++request_count));
    for (size_t index = 0; index < kChunkCount && TestServer::SendText(fd, chunk); ++index) {
      std::this_thread::sleep_for(100ms);
    }
  });
  EXPECT_EQ(GetValue(DownloadUrl(server.GetUrl())).size(), 1 + kChunkCount * chunk.size());
}

TEST(UrlInputTest, StreamOfAnotherVersionFails) {
  int request_count = 0;
  const TestServer server([&](const std::string&) {
    return FormatReply("200 OK", absl::StrCat("ETag: \"", ++request_count, "\"\r\n"), kContent);
  });
  EXPECT_THAT(DownloadUrl(server.GetUrl()).status().ToString(), HasSubstr("has changed"));
}

constexpr char kTime[] = "Last-Modified: Mon, 01 Jan 2024 00:00:00 GMT\r\n";
constexpr char kLaterTime[] = "Last-Modified: Tue, 02 Jan 2024 00:00:00 GMT\r\n";

std::string FormatEtag(const std::string& etag) { return "ETag: " + etag + "\r\n"; }

std::string GenerateContent(size_t size_bytes) {
  std::string content;
  for (int number = 0; content.size() < size_bytes; ++number) absl::StrAppend(&content, number);
  return content.substr(0, size_bytes);
}

std::string FormatRange(const std::string& content, size_t first, size_t last,
                        const std::string& headers) {
  return FormatReply(
      "206 Part",
      absl::StrFormat("%sContent-Range: bytes %d-%d/%d\r\n", headers, first, last, content.size()),
      content.substr(first, last + 1 - first));
}

std::string AnswerRange(const std::string& request, const std::string& content,
                        const std::string& headers) {
  const std::string range = request.substr(request.find("bytes=") + strlen("bytes="));
  return FormatRange(content, std::stoul(range), std::stoul(range.substr(range.find('-') + 1)),
                     headers);
}

// A server whose first reply is regular, in front of a read of the second half of the content.
class UrlRangeTest : public ::testing::Test {
 protected:
  // `answer_request` gets the index of each request after the first.
  absl::StatusOr<std::string> ReadSecondHalf(
      const std::function<std::string(const std::string& request, int index)>& answer_request) {
    int index = -1;
    const TestServer server([&](const std::string& request) {
      return ++index == 0 ? AnswerRange(request, content_, headers_)
                          : answer_request(request, index - 1);
    });
    StorageAccess access;
    access.credentials.add_urls(server.GetUrl());
    FF_ASSIGN_OR_RETURN(const UrlDescription description, DescribeUrl(server.GetUrl(), access));
    std::string bytes(content_.size() / 2, '\0');
    FF_RETURN_IF_ERROR(ReadUrlRange(description.location, bytes.size(), bytes, access));
    return bytes;
  }

  void ExpectSecondHalf(const std::function<std::string(const std::string&, int)>& answer_request) {
    const absl::StatusOr<std::string> bytes = ReadSecondHalf(answer_request);
    ASSERT_TRUE(bytes.ok()) << bytes.status();
    EXPECT_TRUE(*bytes == content_.substr(content_.size() / 2));
  }

  std::string content_ = GenerateContent(1000);
  const std::string other_content_ = std::string(1000, 'x');
  std::string headers_ = FormatEtag("\"a\"") + kTime;
};

TEST_F(UrlRangeTest, RangeIsCutFromAWholeOrWiderReply) {
  ExpectSecondHalf([&](const auto&, int) { return FormatReply("200 OK", headers_, content_); });
  ExpectSecondHalf([&](const auto&, int) { return FormatRange(content_, 256, 999, headers_); });
  ExpectSecondHalf(
      [&](const auto&, int) { return "HTTP/1.0 200 OK\r\n" + headers_ + "\r\n" + content_; });
}

TEST_F(UrlRangeTest, DistantIgnoredRangeIsRequestedAgainBeforeItIsCut) {
  content_ = GenerateContent(4 << 20);
  int request_count = 0;
  ExpectSecondHalf([&](const auto&, int) {
    ++request_count;
    return FormatReply("200 OK", headers_, content_);
  });
  EXPECT_EQ(request_count, 4);
}

TEST_F(UrlRangeTest, BrokenReplyIsResumedAtItsEnd) {
  std::string last_request;
  ExpectSecondHalf([&](const std::string& request, int index) {
    last_request = request;
    const std::string reply = AnswerRange(request, content_, headers_);
    return reply.substr(0, reply.size() - (index == 0 ? 100 : 0));
  });
  EXPECT_THAT(last_request, HasSubstr("bytes=900-999"));
}

TEST_F(UrlRangeTest, CacheCanWeakenOrDropTheEtag) {
  for (const std::string& headers : {FormatEtag("W/\"a\""), std::string(kTime)}) {
    ExpectSecondHalf(
        [&](const auto& request, int) { return AnswerRange(request, content_, headers); });
  }
}

TEST_F(UrlRangeTest, CacheCanRefuseEveryCondition) {
  ExpectSecondHalf([&](const std::string& request, int) {
    return absl::StrContains(request, "If-") ? FormatReply("412 No", FormatEtag("\"backend\""))
                                             : AnswerRange(request, content_, headers_);
  });
}

TEST_F(UrlRangeTest, OnlyTheMirrorWithTheVersionIsRead) {
  ExpectSecondHalf([&](const std::string& request, int index) {
    const std::string replies[] = {AnswerRange(request, other_content_, FormatEtag("\"b\"")),
                                   AnswerRange(request, other_content_, ""),
                                   FormatRange(content_, 600, 999, headers_),
                                   "HTTP/1.0 200 OK\r\nContent-Encoding: gzip\r\n" +
                                       FormatEtag("W/\"a\"") + "\r\n" + other_content_,
                                   FormatReply("404 Absent"),
                                   FormatReply("416 Range"),
                                   AnswerRange(request, content_, headers_)};
    return replies[index];
  });
}

TEST_F(UrlRangeTest, OtherVersionIsNeverAccepted) {
  for (const std::string& headers : {FormatEtag("\"b\"") + kTime, FormatEtag("W/\"b\"") + kTime,
                                     FormatEtag("W/\"a\"") + kLaterTime, std::string(kLaterTime)}) {
    // The version changes inside the range.
    const auto answer_request = [&](const std::string& request, int index) {
      return index == 0 ? FormatRange(content_, 500, 599, headers_)
                        : AnswerRange(request, other_content_, headers);
    };
    EXPECT_THAT(ReadSecondHalf(answer_request).status().ToString(), HasSubstr("has changed"));
  }
}

TEST_F(UrlRangeTest, ReplyWithoutAVersionIsNeitherAcceptedNorAChange) {
  const auto answer_request = [&](const auto& request, int) {
    return AnswerRange(request, other_content_, "");
  };
  EXPECT_THAT(ReadSecondHalf(answer_request).status().ToString(), HasSubstr("lack the ETag"));
}

TEST(UrlInputTest, IgnoredFirstRangeMakesNoStream) {
  int request_count = 0;
  const TestServer server([&](const std::string& request) {
    return AnswerRequest(++request_count == 1 ? ServerKind::kLength : ServerKind::kRanges, kContent,
                         request);
  });
  StorageAccess access;
  access.credentials.add_urls(server.GetUrl());
  EXPECT_TRUE(GetValue(DescribeUrl(server.GetUrl(), access)).supports_ranges);
}

TEST(UrlInputTest, TimeOfEachRequestIsNoVersion) {
  int request_count = 0;
  const TestServer server([&](const std::string& request) {
    const std::string time = absl::StrFormat("Mon, 01 Jan 2024 00:00:%02d GMT", ++request_count);
    const std::string headers = absl::StrCat("Date: ", time, "\r\nLast-Modified: ", time, "\r\n");
    return absl::StrContains(request, "Range:") ? AnswerRange(request, kContent, headers)
                                                : FormatReply("200 OK", headers, kContent);
  });
  EXPECT_EQ(GetValue(DownloadUrl(server.GetUrl())), kContent);
}

TEST(UrlInputTest, StreamAndSuccessorFindTheMirrorOfTheirVersion) {
  for (const bool has_ranges : {false, true}) {
    int request_count = 0;
    const TestServer server([&](const std::string& request) {
      const std::string etag = FormatEtag(absl::StrCat("\"", request_count++ % 3, "\""));
      return has_ranges ? AnswerRange(request, kContent, etag)
                        : FormatReply("200 OK", etag, kContent);
    });
    StorageAccess access;
    access.credentials.add_urls(server.GetUrl());
    if (has_ranges) {
      const UrlDescription earlier = GetValue(DescribeUrl(server.GetUrl(), access));
      UrlDescription later = GetValue(DescribeUrl(server.GetUrl(), access));
      EXPECT_TRUE(SelectUrlVersion(earlier.location, later, access).ok());
      EXPECT_EQ(later.location.etag(), earlier.location.etag());
    }
    EXPECT_EQ(GetValue(DownloadUrl(server.GetUrl())), kContent);
  }
}

TEST(UrlInputTest, RedirectGetsItsCookieAndAnotherHostNoSecret) {
  const TestServer mirror(
      [](const std::string& request) {
        EXPECT_FALSE(absl::StrContains(request, "Cookie:") ||
                     absl::StrContains(request, "Authorization:"))
            << request;
        return AnswerRequest(ServerKind::kRanges, kContent, request);
      },
      "127.0.0.2");
  int login_count = 0;
  const TestServer server([&](const std::string& request) {
    if (absl::StrContains(request, "Cookie: session=1")) {
      return FormatReply("302 Found", "Location: " + mirror.GetUrl() + "\r\n");
    }
    ++login_count;
    return FormatReply("302 Found", "Location: /a\r\nSet-Cookie: session=1\r\n");
  });
  EXPECT_EQ(GetValue(DownloadUrl(absl::StrCat("http://user:key@127.0.0.1:", server.GetPort()))),
            kContent);
  EXPECT_EQ(login_count, 2);  // No request has the cookies of another.
}

TEST(UrlInputTest, EachBucketIsSignedForItsRegion) {
  int refusal_count = 0;
  const TestServer server([&](const std::string& request) {
    const std::string region = request.substr(request.find('/') + 1, strlen("region-a"));
    if (absl::StrContains(request, "/" + region + "/s3/")) {
      return AnswerRequest(ServerKind::kS3, kContent, request);
    }
    ++refusal_count;
    if (region == "region-b") {
      return FormatReply("400 Bad", "", "<Error><Region>region-b</Region></Error>");
    }
    const bool has_header = region == "region-a" || request.starts_with("HEAD");
    return FormatReply("301 Moved", has_header ? "x-amz-bucket-region: " + region + "\r\n" : "");
  });
  StorageAccess access;
  access.credentials.set_endpoint_url(server.GetUrl());
  access.credentials.set_region("region-0");
  access.credentials.set_access_key_id("key");
  access.credentials.set_secret_access_key("secret");
  for (const char* url : {"s3://region-a/k", "s3://region-b/k", "s3://region-c/k"}) {
    EXPECT_EQ(GetValue(DownloadUrl(url, access)), kContent);
  }
  EXPECT_EQ(refusal_count, 4);  // One for each bucket, and HeadBucket.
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
