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
constexpr int kMaxDownloadCount = 5;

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
  return MakeResponseError(
      response,
      absl::StrCat(
          "status ", response.status_code, response.status_code == 404 ? ", not found" : "",
          is_denied ? ", access denied; the URL's credentials are missing, wrong or expired" : ""));
}

// Returns the size of the whole resource, if `response` states it.
std::optional<uint64_t> FindResourceSize(const HttpResponse& response) {
  // A transfer encoding overrides the length.
  std::string text =
      response.headers.contains("transfer-encoding") ? "" : response.GetHeader("content-length");
  if (response.status_code != kOk) {
    text = response.GetHeader("content-range");
    text.erase(0, text.find('/')).erase(0, 1);
  }
  uint64_t size_bytes = 0;
  return absl::SimpleAtoi(text, &size_bytes) ? std::optional(size_bytes) : std::nullopt;
}

// A weak ETag never satisfies If-Match.
std::string GetStrongEtag(const HttpResponse& response) {
  const std::string etag = response.GetHeader("etag");
  return etag.starts_with("W/") ? "" : etag;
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
  return SendHttpRequest(request, access);
}

absl::Status FetchVersion(UrlDescription& description, const StorageAccess& access) {
  proto::Location& location = description.location;
  FF_ASSIGN_OR_RETURN(HttpResponse response, FetchFirstByte(location, /*uses_range=*/true, access));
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
  location.set_etag(GetStrongEtag(response));
  if (location.etag().empty()) location.set_last_modified(response.GetHeader("last-modified"));
  const bool has_version = !location.etag().empty() || !location.last_modified().empty();
  if (is_empty && location.has_s3_object() && !has_version) {
    return absl::UnavailableError("the server's reply has neither content nor an ETag");
  }
  description.supports_ranges =
      is_empty ? response.status_code == kOk
               : description.has_size && has_version && response.status_code == kPartialContent;
  return absl::OkStatus();
}

// Returns the number of bytes that the server has sent, which can limit the size of a range.
absl::StatusOr<size_t> FetchRangeStart(const proto::Location& location, uint64_t offset,
                                       std::span<char> destination, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(HttpRequest request, MakeGetRequest(location, access.credentials));
  const std::string range = absl::StrCat(offset, "-", offset + destination.size() - 1);
  const bool has_etag = !location.etag().empty();
  request.headers.push_back("Range: bytes=" + range);
  request.headers.push_back(has_etag ? "If-Match: " + location.etag()
                                     : "If-Unmodified-Since: " + location.last_modified());
  request.consume_body = [&](const HttpResponse&, uint64_t body_offset, std::string_view bytes) {
    if (body_offset + bytes.size() > destination.size()) return false;
    std::ranges::copy(bytes, destination.subspan(body_offset).begin());
    return true;
  };
  request.is_temporary_error = [&, is_temporary_error =
                                       request.is_temporary_error](const HttpResponse& reply) {
    const bool is_truncated =
        HasContent(reply) && reply.IsDelimitedByClose() && reply.body_bytes < destination.size();
    return is_truncated || (is_temporary_error != nullptr && is_temporary_error(reply));
  };
  FF_ASSIGN_OR_RETURN(const HttpResponse response, SendHttpRequest(request, access));
  FF_RETURN_IF_ERROR(CheckResponse(location, response, access.credentials));
  // Some servers ignore conditions.
  if (has_etag ? response.GetHeader("etag") != location.etag()
               : response.GetHeader("last-modified") != location.last_modified()) {
    return MakeChangeError();
  }
  const auto format_range = [&](uint64_t size_bytes) {
    return absl::StrCat("bytes ", offset, "-", offset + size_bytes - 1, "/", location.size_bytes());
  };
  const uint64_t body_bytes = response.body_bytes;
  const bool is_whole = body_bytes == location.size_bytes() && response.status_code == kOk;
  if (body_bytes > 0 && body_bytes <= destination.size() &&
      (is_whole || response.GetHeader("content-range") == format_range(body_bytes))) {
    return body_bytes;
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("it has changed during the job, or the server ignores ranges: a request for "
                      "\"%s\" got \"%s\"",
                      format_range(destination.size()), response.GetHeader("content-range")));
}

absl::Status FetchRange(const proto::Location& location, uint64_t offset,
                        std::span<char> destination, const StorageAccess& access) {
  while (!destination.empty()) {
    FF_ASSIGN_OR_RETURN(const size_t byte_count,
                        FetchRangeStart(location, offset, destination, access));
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
    std::optional<uint64_t> unconfirmed_bytes;
    for (int attempt = 0; attempt < kMaxDownloadCount; ++attempt) {
      FF_ASSIGN_OR_RETURN(const HttpResponse response, SendHttpRequest(request, access));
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
    const std::string etag = GetStrongEtag(response);
    const std::optional<uint64_t> size_bytes = FindResourceSize(response);
    return (!etag.empty() && !location.etag().empty() && etag != location.etag()) ||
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

absl::StatusOr<std::unique_ptr<InputStream>> OpenUrlStream(
    const UrlDescription& description, const std::function<StorageAccess()>& get_access) {
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_STREAM));
  return std::make_unique<UrlStream>(description, get_access, std::move(sockets));
}

}  // namespace flockfork
