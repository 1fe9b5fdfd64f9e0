#include "storage/url_input.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <zlib.h>

#include <algorithm>
#include <thread>

#include "base/sleep.h"
#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "storage/s3_request.h"
#include "storage/url.h"
#include "storage/url_version.h"

namespace flockfork {
namespace {

constexpr int kOk = 200;
constexpr int kPartialContent = 206;
constexpr int kNotFound = 404;
constexpr int kPreconditionFailed = 412;
constexpr int kRangeNotSatisfiable = 416;
constexpr uint64_t kStreamRangeBytes = uint64_t{8} << 20;
constexpr int kMaxDownloadCount = 5;
// A reply that starts further before its range is used only after this many repetitions.
constexpr uint64_t kMaxSkippedBytes = uint64_t{1} << 20;
constexpr int kMaxIgnoredRangeCount = 3;

absl::Status AddInputName(const absl::Status& status, const proto::Location& location) {
  return AddContext(status, "cannot read input " + location.name());
}

// Other successful statuses, such as 202 for a file that is not ready, have none of its bytes.
bool HasContent(const HttpResponse& response) {
  return response.status_code == kOk || response.status_code == kPartialContent;
}

absl::Status MakeChangeError() {
  return absl::FailedPreconditionError(
      "the server no longer sends the job's version of it: either it has changed or been replaced "
      "during the job, or the server's mirrors differ in ETag or Last-Modified; run the job again, "
      "with the URL of one mirror if there are several");
}

absl::StatusOr<HttpRequest> MakeGetRequest(const proto::Location& location,
                                           const proto::StorageCredentials& credentials) {
  if (location.has_s3_object()) return MakeS3Request("GET", location.name(), credentials);
  const auto url_index = static_cast<int>(location.http_resource().url_index());
  if (url_index >= credentials.urls_size()) return absl::InternalError("the job lacks its URL");
  return HttpRequest{.url = credentials.urls(url_index)};
}

absl::Status CheckResponse(const proto::Location& location, const HttpResponse& response,
                           const proto::StorageCredentials& credentials) {
  if (response.status_code == kPreconditionFailed || response.status_code == kRangeNotSatisfiable) {
    return MakeChangeError();
  }
  if (location.has_s3_object()) FF_RETURN_IF_ERROR(CheckS3Response(response, credentials));
  if (HasContent(response)) return absl::OkStatus();
  // The body can repeat the URL's query.
  const bool is_denied = response.status_code == 401 || response.status_code == 403;
  return MakeResponseError(
      response,
      absl::StrCat(
          "status ", response.status_code, response.status_code == kNotFound ? ", not found" : "",
          is_denied ? ", access denied; the URL's credentials are missing, wrong or expired" : ""));
}

absl::StatusOr<HttpResponse> SendGetRequest(const HttpRequest& request,
                                            const StorageAccess& access) {
  return request.IsS3() ? SendS3Request(request, /*is_complete=*/nullptr, access)
                        : SendHttpRequest(request, access);
}

absl::StatusOr<HttpResponse> FetchFirstByte(const proto::Location& location, bool uses_range,
                                            const StorageAccess& access) {
  // A presigned URL is valid for only one method, so HEAD could fail.
  FF_ASSIGN_OR_RETURN(HttpRequest request, MakeGetRequest(location, access.credentials));
  if (uses_range) request.headers.emplace_back("Range: bytes=0-0");
  request.is_first_contact = uses_range;
  request.consume_body = [](const HttpResponse&, uint64_t offset, std::string_view bytes) {
    return offset + bytes.size() <= 1;
  };
  return SendGetRequest(request, access);
}

// Repeats the request if another reply can allow ranges that `response` does not.
absl::StatusOr<HttpResponse> FetchFirstRange(const proto::Location& location,
                                             const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(HttpResponse response, FetchFirstByte(location, /*uses_range=*/true, access));
  const bool has_validator =
      response.headers.contains("etag") || response.headers.contains("last-modified");
  // A cache can ignore the range of the request that fills it.
  if (response.status_code == kOk && has_validator && FindResourceSize(response) > 1) {
    FF_ASSIGN_OR_RETURN(HttpResponse later, FetchFirstByte(location, /*uses_range=*/true, access));
    if (later.status_code == kPartialContent) response = std::move(later);
  }
  if (!HasRecentModification(response)) return response;
  // S3 always has an ETag.
  if (response.status_code == kPartialContent && !location.has_s3_object()) {
    if (!SleepUnlessStopped(1s, access.stop_token)) return absl::CancelledError();
    FF_ASSIGN_OR_RETURN(HttpResponse later, FetchFirstByte(location, /*uses_range=*/true, access));
    // A cache repeats its Date.
    if (later.GetHeader("last-modified") == response.GetHeader("last-modified")) return later;
    response = std::move(later);
  }
  response.headers.erase("last-modified");
  return response;
}

absl::Status FetchVersion(UrlDescription& description, const StorageAccess& access) {
  proto::Location& location = description.location;
  FF_ASSIGN_OR_RETURN(HttpResponse response, FetchFirstRange(location, access));
  description.has_private_server = response.has_private_server;
  std::optional<uint64_t> size_bytes = FindResourceSize(response);
  // Only a reply to a request without a range shows that the resource is empty.
  if (response.status_code == kRangeNotSatisfiable ||
      (HasContent(response) && (response.body_bytes == 0 || size_bytes == 0))) {
    FF_ASSIGN_OR_RETURN(response, FetchFirstByte(location, /*uses_range=*/false, access));
    if (size_bytes.value_or(0) == 0) size_bytes = FindResourceSize(response);
  }
  FF_RETURN_IF_ERROR(CheckResponse(location, response, access.credentials));
  description.has_bytes = response.body_bytes > 0;
  location.set_size_bytes(size_bytes.value_or(0));
  const bool is_empty = size_bytes.value_or(1) == 0 && !description.has_bytes;
  description.has_size = is_empty || location.size_bytes() > 0;
  location.set_etag(response.GetHeader("etag"));
  location.set_last_modified(response.GetHeader("last-modified"));
  const bool has_version = IsStrongEtag(location.etag()) || !location.last_modified().empty();
  if (is_empty && location.has_s3_object() && !has_version) {
    return absl::UnavailableError("the server's reply has neither content nor an ETag");
  }
  description.supports_ranges =
      is_empty ? response.status_code == kOk
               : description.has_size && has_version && response.status_code == kPartialContent;
  return absl::OkStatus();
}

struct ByteRange {
  uint64_t start = 0;
  uint64_t end = 0;  // Exclusive.
};

// Returns the part of the resource that the body of `response` has.
std::optional<ByteRange> FindBodyRange(const HttpResponse& response, uint64_t size_bytes) {
  if (!response.headers.contains("content-range")) {
    return response.status_code == kOk ? std::optional(ByteRange{0, size_bytes}) : std::nullopt;
  }
  const std::vector<std::string> fields =
      absl::StrSplit(response.GetHeader("content-range"), absl::ByAnyChar(" -/"));
  ByteRange range;
  if (fields.size() != 4 || !absl::SimpleAtoi(fields[1], &range.start) ||
      !absl::SimpleAtoi(fields[2], &range.end) || range.end++ >= size_bytes) {
    return std::nullopt;
  }
  const bool has_other_length =
      response.headers.contains("content-length") &&
      !response.headers.contains("transfer-encoding") &&
      response.GetHeader("content-length") != absl::StrCat(range.end - range.start);
  return has_other_length ? std::nullopt : std::optional(range);
}

// Reads a prefix of a range from a reply that has the version of `location`. A server can shorten,
// widen or ignore the range, and a connection can break or be replaced.
class RangeRead {
 public:
  RangeRead(const proto::Location& location, uint64_t offset, std::span<char> destination)
      : location_(location), offset_(offset), destination_(destination) {}

  // Returns the size of the prefix, which is not 0.
  absl::StatusOr<size_t> FetchPrefix(const StorageAccess& access) {
    FF_ASSIGN_OR_RETURN(HttpResponse response, SendRequest(/*has_condition=*/true, access));
    // A cache that rewrites or drops the ETag refuses the condition for an unchanged input.
    if (response.status_code == kPreconditionFailed) {
      FF_ASSIGN_OR_RETURN(response, SendRequest(/*has_condition=*/false, access));
    }
    if (const size_t byte_count = CountCopiedBytes(response); byte_count > 0) return byte_count;
    FF_RETURN_IF_ERROR(CheckResponse(location_, response, access.credentials));
    const VersionMatch match = CompareVersions(location_, response);
    if (match == VersionMatch::kOther) return MakeChangeError();
    if (match == VersionMatch::kUnknown) {
      return absl::UnavailableError(
          "the server's replies lack the ETag and the Last-Modified that show its version");
    }
    return absl::UnavailableError(absl::StrFormat(
        "a request for \"%s\" got status %d, Content-Range \"%s\" and %d bytes", FormatRange(),
        response.status_code, response.GetHeader("content-range"), response.body_bytes));
  }

 private:
  uint64_t GetEnd() const { return offset_ + destination_.size(); }
  std::string FormatRange() const { return absl::StrCat("bytes=", offset_, "-", GetEnd() - 1); }

  absl::StatusOr<HttpResponse> SendRequest(bool has_condition, const StorageAccess& access) {
    FF_ASSIGN_OR_RETURN(HttpRequest request, MakeGetRequest(location_, access.credentials));
    request.headers.push_back("Range: " + FormatRange());
    if (has_condition) {
      request.headers.push_back(IsStrongEtag(location_.etag())
                                    ? "If-Match: " + location_.etag()
                                    : "If-Unmodified-Since: " + location_.last_modified());
    }
    request.resumable_bytes = destination_.size();
    request.consume_body = std::bind_front(&RangeRead::CopyBytes, this);
    request.is_from_wrong_server = [&](const HttpResponse& reply) {
      if (reply.status_code == kPreconditionFailed) return !has_condition;
      return HasContent(reply)
                 ? CountCopiedBytes(reply) == 0
                 : reply.status_code == kNotFound || reply.status_code == kRangeNotSatisfiable;
    };
    return SendGetRequest(request, access);
  }

  // Returns nothing if `reply` is of no use.
  std::optional<ByteRange> SelectBodyRange(const HttpResponse& reply) {
    if (!HasContent(reply) || CompareVersions(location_, reply) != VersionMatch::kSame) return {};
    const std::optional<ByteRange> range = FindBodyRange(reply, location_.size_bytes());
    if (!range.has_value() || range->start > offset_ || range->end <= offset_) return {};
    const bool is_distant = offset_ - range->start > kMaxSkippedBytes;
    return is_distant && ++ignored_range_count_ <= kMaxIgnoredRangeCount ? std::nullopt : range;
  }

  bool CopyBytes(const HttpResponse& reply, uint64_t body_offset, std::string_view bytes) {
    if (body_offset == 0) body_range_ = SelectBodyRange(reply);
    if (!body_range_.has_value()) return false;
    const uint64_t bytes_start = body_range_->start + body_offset;
    const uint64_t start = std::max(bytes_start, offset_);
    const uint64_t end = std::min(bytes_start + bytes.size(), GetEnd());
    if (start < end) {
      std::ranges::copy(bytes.substr(start - bytes_start, end - start),
                        destination_.subspan(start - offset_).begin());
    }
    return bytes_start + bytes.size() <= GetEnd();
  }

  size_t CountCopiedBytes(const HttpResponse& reply) const {
    if (!HasContent(reply) || reply.body_bytes == 0 || !body_range_.has_value()) return 0;
    const uint64_t end = body_range_->start + reply.body_bytes;
    // Without a size, only a body that is longer than the range shows that it starts at offset 0.
    const bool has_known_start = reply.headers.contains("content-range") ||
                                 FindResourceSize(reply).has_value() || end >= GetEnd();
    if (!has_known_start || end > body_range_->end) return 0;
    return std::clamp(end, offset_, GetEnd()) - offset_;
  }

  const proto::Location& location_;
  const uint64_t offset_;
  const std::span<char> destination_;
  std::optional<ByteRange> body_range_;  // Of the last reply with a body.
  int ignored_range_count_ = 0;
};

absl::Status FetchRange(const proto::Location& location, uint64_t offset,
                        std::span<char> destination, const StorageAccess& access) {
  while (!destination.empty()) {
    FF_ASSIGN_OR_RETURN(const size_t byte_count,
                        RangeRead(location, offset, destination).FetchPrefix(access));
    offset += byte_count;
    destination = destination.subspan(byte_count);
  }
  return absl::OkStatus();
}

// A thread downloads into a socket, whose buffer is the read-ahead.
class UrlStream final : public InputStream {
 public:
  UrlStream(UrlDescription description, std::function<StorageAccess()> get_access,
            SocketPair sockets)
      : description_(std::move(description)),
        get_access_(std::move(get_access)),
        sockets_(std::move(sockets)),
        thread_([this](const std::stop_token& stop_token) {
          status_ = description_.supports_ranges ? CopyRanges(stop_token) : CopyBody(stop_token);
          shutdown(sockets_.remote.Get(), SHUT_WR);
        }) {}
  ~UrlStream() override { shutdown(sockets_.local.Get(), SHUT_RDWR); }

  absl::StatusOr<size_t> ReadBytes(std::span<char> destination) override {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(read(sockets_.local.Get(), destination.data(), destination.size()));
    if (byte_count < 0) return AddInputName(MakeErrnoError("read failed"), description_.location);
    if (byte_count > 0 || destination.empty()) return byte_count;
    if (thread_.joinable()) thread_.join();
    FF_RETURN_IF_ERROR(AddInputName(status_, description_.location));
    return 0;
  }

 private:
  StorageAccess GetAccess(const std::stop_token& stop_token) const {
    StorageAccess access = get_access_();
    access.stop_token = stop_token;
    return access;
  }

  bool DeliverBytes(std::string_view bytes) const {
    return SendAll(sockets_.remote.Get(), bytes.data(), bytes.size()) == 0;
  }

  absl::Status CopyRanges(const std::stop_token& stop_token) const {
    const proto::Location& location = description_.location;
    std::string buffer;
    for (uint64_t offset = 0; offset < location.size_bytes(); offset += buffer.size()) {
      buffer.resize(std::min(kStreamRangeBytes, location.size_bytes() - offset));
      FF_RETURN_IF_ERROR(FetchRange(location, offset, buffer, GetAccess(stop_token)));
      if (!DeliverBytes(buffer)) return absl::CancelledError();
    }
    return absl::OkStatus();
  }

  // A further attempt starts over, and must repeat the bytes that have been delivered.
  absl::Status CopyBody(const std::stop_token& stop_token) const {
    struct Prefix {
      uint64_t size_bytes = 0;
      uint64_t checksum = 0;

      void AddBytes(std::string_view bytes) {
        size_bytes += bytes.size();
        checksum = crc32_z(checksum, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
      }
      bool operator==(const Prefix&) const = default;
    };
    Prefix delivered;
    Prefix received;
    const StorageAccess access = GetAccess(stop_token);
    FF_ASSIGN_OR_RETURN(HttpRequest request,
                        MakeGetRequest(description_.location, access.credentials));
    request.consume_body = [&](const HttpResponse& reply, uint64_t offset, std::string_view bytes) {
      if (!HasContent(reply) || HasOtherVersion(reply)) return false;
      if (offset == 0) received = {};
      const std::string_view repeated_bytes = bytes.substr(0, delivered.size_bytes - offset);
      received.AddBytes(repeated_bytes);
      bytes.remove_prefix(repeated_bytes.size());
      if (bytes.empty()) return true;
      if (received != delivered) return false;
      received.AddBytes(bytes);
      if (!DeliverBytes(bytes)) return false;
      delivered = received;
      return true;
    };
    request.is_from_wrong_server = [this](const HttpResponse& reply) {
      return HasContent(reply) && HasOtherVersion(reply);
    };
    // Generated content can have other bytes on a new connection, which would fail the job.
    if (description_.location.etag().empty() && description_.location.last_modified().empty()) {
      request.timeouts.rate_window = Duration::max();
    }
    std::optional<uint64_t> unconfirmed_bytes;
    for (int attempt = 0; attempt < kMaxDownloadCount; ++attempt) {
      FF_ASSIGN_OR_RETURN(const HttpResponse response, SendGetRequest(request, access));
      FF_RETURN_IF_ERROR(CheckResponse(description_.location, response, access.credentials));
      if (HasOtherVersion(response)) return MakeChangeError();
      const uint64_t body_bytes = response.body_bytes;
      // Without a size or a delimiter, only a second download that ends at the same offset shows
      // that no connection has broken.
      const uint64_t size_bytes = description_.location.size_bytes();
      const bool is_whole =
          description_.has_size
              ? body_bytes >= size_bytes
              : response.status_code == kOk && (body_bytes > 0 || !description_.has_bytes) &&
                    (!response.IsDelimitedByClose() || body_bytes == unconfirmed_bytes);
      if (is_whole) {
        // A download that only confirms the end can differ, as by the time in a gzip header.
        const bool is_unchanged = (received == delivered || body_bytes == unconfirmed_bytes) &&
                                  body_bytes == delivered.size_bytes &&
                                  (!description_.has_size || body_bytes == size_bytes);
        return is_unchanged ? absl::OkStatus() : MakeChangeError();
      }
      unconfirmed_bytes = delivered.size_bytes;
    }
    return absl::UnavailableError(absl::StrFormat(
        "the server has sent no complete content in %d downloads", kMaxDownloadCount));
  }

  // Last-Modified is not compared, because generated content has the time of each request.
  bool HasOtherVersion(const HttpResponse& response) const {
    const proto::Location& location = description_.location;
    const std::string etag = response.GetHeader("etag");
    const std::optional<uint64_t> size_bytes = FindResourceSize(response);
    return (IsStrongEtag(etag) && IsStrongEtag(location.etag()) && etag != location.etag()) ||
           (description_.has_size && size_bytes.has_value() && size_bytes != location.size_bytes());
  }

  const UrlDescription description_;
  const std::function<StorageAccess()> get_access_;
  const SocketPair sockets_;
  absl::Status status_;
  std::jthread thread_;
};

}  // namespace

absl::StatusOr<UrlDescription> DescribeUrl(const std::string& url, const StorageAccess& access) {
  UrlDescription description;
  description.location.set_name(RedactUrl(url));
  if (IsS3Url(url)) {
    description.location.mutable_s3_object();
  } else {
    const auto& urls = access.credentials.urls();
    description.location.mutable_http_resource()->set_url_index(
        std::find(urls.begin(), urls.end(), url) - urls.begin());
  }
  FF_RETURN_IF_ERROR(AddInputName(FetchVersion(description, access), description.location));
  return description;
}

absl::Status ReadUrlRange(const proto::Location& location, uint64_t offset,
                          std::span<char> destination, const StorageAccess& access) {
  absl::Status status = AddInputName(FetchRange(location, offset, destination, access), location);
  if (!IsHostStorageError(status)) return status;
  return absl::UnavailableError(absl::StrCat(
      status.message(), "; if only the submitting host reaches it, use --data-path submitter"));
}

absl::Status SelectUrlVersion(const proto::Location& version, UrlDescription& description,
                              const StorageAccess& access) {
  proto::Location& location = description.location;
  const bool has_same_size = location.size_bytes() == version.size_bytes();
  const bool is_same = CompareVersions(location, version) == VersionMatch::kSame;
  location.set_size_bytes(version.size_bytes());
  location.set_etag(version.etag());
  location.set_last_modified(version.last_modified());
  if (is_same || version.size_bytes() == 0) {
    return AddInputName(has_same_size ? absl::OkStatus() : MakeChangeError(), location);
  }
  char byte = 0;
  return AddInputName(FetchRange(location, /*offset=*/0, {&byte, 1}, access), location);
}

absl::StatusOr<std::unique_ptr<InputStream>> OpenUrlStream(
    const UrlDescription& description, const std::function<StorageAccess()>& get_access) {
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_STREAM));
  return std::make_unique<UrlStream>(description, get_access, std::move(sockets));
}

}  // namespace flockfork
