#include "storage/url_input.h"

#include <absl/strings/numbers.h>
#include <zlib.h>

#include <algorithm>
#include <thread>

#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "storage/s3_request.h"
#include "storage/url.h"

namespace flockfork {
namespace {

constexpr int kOk = 200;
constexpr int kPartialContent = 206;
constexpr int kPreconditionFailed = 412;
constexpr int kRangeNotSatisfiable = 416;
constexpr uint64_t kStreamRangeBytes = uint64_t{8} << 20;

absl::Status AddInputName(const absl::Status& status, const proto::Location& location) {
  return AddContext(status, "cannot read input " + location.name());
}

// Other successful statuses, such as 202 for a file that is not ready, have none of its bytes.
bool HasContent(const HttpResponse& response) {
  return response.status_code == kOk || response.status_code == kPartialContent;
}

absl::Status MakeChangeError() {
  return absl::FailedPreconditionError(
      "it has changed or been replaced during the job; run the job again");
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
  return absl::FailedPreconditionError(absl::StrCat(
      "status ", response.status_code, response.status_code == 404 ? ", not found" : "",
      is_denied ? ", access denied; the URL's credentials are missing, wrong or expired" : ""));
}

absl::Status FetchVersion(UrlDescription& description, const StorageAccess& access) {
  proto::Location& location = description.location;
  // A presigned URL is valid for only one method, so HEAD could fail.
  FF_ASSIGN_OR_RETURN(HttpRequest request, MakeGetRequest(location, access.credentials));
  request.headers.emplace_back("Range: bytes=0-0");
  request.is_first_contact = true;
  request.consume_body = [](const HttpResponse&, uint64_t offset, std::string_view bytes) {
    return offset + bytes.size() <= 1;
  };
  FF_ASSIGN_OR_RETURN(const HttpResponse response, SendHttpRequest(request, access));
  description.has_private_server = response.has_private_server;
  if (response.status_code == kRangeNotSatisfiable ||
      (response.status_code == kOk && response.GetHeader("content-length") == "0")) {
    description.supports_ranges = true;  // It is empty.
    return absl::OkStatus();
  }
  FF_RETURN_IF_ERROR(CheckResponse(location, response, access.credentials));
  const std::string range = response.GetHeader("content-range");
  uint64_t size_bytes = 0;
  if (response.status_code != kPartialContent ||
      !absl::SimpleAtoi(range.substr(range.find('/') + 1), &size_bytes)) {
    return absl::OkStatus();
  }
  location.set_size_bytes(size_bytes);
  // A weak ETag never satisfies If-Match.
  if (const std::string etag = response.GetHeader("etag"); !etag.starts_with("W/")) {
    location.set_etag(etag);
  }
  if (location.etag().empty()) location.set_last_modified(response.GetHeader("last-modified"));
  description.supports_ranges = !location.etag().empty() || !location.last_modified().empty();
  return absl::OkStatus();
}

absl::Status FetchRange(const proto::Location& location, uint64_t offset,
                        std::span<char> destination, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(HttpRequest request, MakeGetRequest(location, access.credentials));
  const std::string range = absl::StrCat(offset, "-", offset + destination.size() - 1);
  const bool has_etag = !location.etag().empty();
  request.headers.push_back("Range: bytes=" + range);
  request.headers.push_back(has_etag ? "If-Match: " + location.etag()
                                     : "If-Unmodified-Since: " + location.last_modified());
  uint64_t received_bytes = 0;
  request.consume_body = [&](const HttpResponse&, uint64_t body_offset, std::string_view bytes) {
    received_bytes = body_offset + bytes.size();
    if (received_bytes > destination.size()) return false;
    std::ranges::copy(bytes, destination.subspan(body_offset).begin());
    return true;
  };
  FF_ASSIGN_OR_RETURN(const HttpResponse response, SendHttpRequest(request, access));
  FF_RETURN_IF_ERROR(CheckResponse(location, response, access.credentials));
  // Some servers ignore conditions.
  if (has_etag ? response.GetHeader("etag") != location.etag()
               : response.GetHeader("last-modified") != location.last_modified()) {
    return MakeChangeError();
  }
  const bool is_whole = destination.size() == location.size_bytes() && response.status_code == kOk;
  const std::string expected_range = absl::StrCat("bytes ", range, "/", location.size_bytes());
  if (received_bytes == destination.size() &&
      (is_whole || response.GetHeader("content-range") == expected_range)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("it has changed during the job, or the server ignores ranges: a request for "
                      "\"%s\" got \"%s\"",
                      expected_range, response.GetHeader("content-range")));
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
      if (!HasContent(reply)) return false;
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
    FF_ASSIGN_OR_RETURN(const HttpResponse response, SendHttpRequest(request, access));
    FF_RETURN_IF_ERROR(CheckResponse(description_.location, response, access.credentials));
    return received == delivered && response.body_bytes == delivered.size_bytes ? absl::OkStatus()
                                                                                : MakeChangeError();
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

absl::StatusOr<std::unique_ptr<InputStream>> OpenUrlStream(
    const UrlDescription& description, const std::function<StorageAccess()>& get_access) {
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_STREAM));
  return std::make_unique<UrlStream>(description, get_access, std::move(sockets));
}

}  // namespace flockfork
