#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "storage/storage_access.h"

namespace flockfork {

struct HttpResponse {
  int status_code = 0;
  std::map<std::string, std::string> headers;  // By lowercase name.
  std::string body;                            // Unless HttpRequest::consume_body has received it.
  uint64_t body_bytes = 0;
  bool has_private_server = false;  // No other host reaches it.
  bool has_frames = false;          // As in HTTP/2, which marks the end of every body.

  bool IsSuccess() const { return status_code / 100 == 2; }
  std::string GetHeader(const std::string& name) const {
    const auto entry = headers.find(name);
    return entry == headers.end() ? "" : entry->second;
  }
  std::optional<absl::Time> ParseTime(const std::string& name) const;
  // Such a body can be truncated without an error.
  bool IsDelimitedByClose() const {
    // Any transfer encoding overrides the length.
    return !has_frames &&
           (!headers.contains("content-length") || headers.contains("transfer-encoding")) &&
           !absl::StrContains(absl::AsciiStrToLower(GetHeader("transfer-encoding")), "chunked");
  }
};

struct HttpTimeouts {
  // These two grow with the server's latency, and with the timeouts of earlier attempts.
  Duration connect = 4s;  // libcurl gives an address half of what is left.
  Duration stall = 5s;    // Without a byte. A request other than GET and HEAD gets twice that.
  // Replaces `stall` if the server works for minutes without a byte, and must not be interrupted.
  std::optional<Duration> slow_reply;
  Duration silent_host = 40s;  // Without a TCP acknowledgement, also of keepalive probes.
  Duration rate_window = 3s;   // A connection that is slow for this long is replaced.
  Duration retry = 120s;       // From the first failure without progress to the last attempt.
};

struct HttpRequest {
  using ReplyPredicate = std::function<bool(const HttpResponse&)>;

  std::string method = "GET";
  std::string url;
  std::vector<std::string> headers;
  std::string_view body;
  // A request to S3 is signed if there are keys, and follows no redirect.
  std::string s3_bucket;
  std::string s3_region;
  bool is_presigned = false;
  // Unless the server has answered this process before, a failure to connect is hardly repeated.
  bool is_first_contact = false;
  HttpTimeouts timeouts;
  // The expected size of the body, if the caller can request its remainder. A successful response
  // that ends early is then returned, unless it has no byte.
  uint64_t resumable_bytes = 0;
  // Receives the body of a successful response, from offset 0 in each attempt. Returning false
  // completes the request.
  std::function<bool(const HttpResponse&, uint64_t offset, std::string_view bytes)> consume_body;
  // Selects responses that are repeated although their status code is not that of a temporary
  // error.
  ReplyPredicate is_temporary_error;
  // Selects responses that another mirror or cache may give correctly. They are repeated at once,
  // on up to 50 connections, and the last one is returned.
  ReplyPredicate is_from_wrong_server;

  bool IsS3() const { return !s3_bucket.empty(); }
};

// Repeats `request` after temporary errors, and after a reply that ends inside its headers or its
// delimited body. Each repetition uses a new connection, and avoids the addresses that have failed.
// The messages of errors contain no URL.
absl::StatusOr<HttpResponse> SendHttpRequest(const HttpRequest& request,
                                             const StorageAccess& access);

// Returns Unavailable if `response` has a status that SendHttpRequest has repeated in vain, and
// otherwise FailedPrecondition.
absl::Status MakeResponseError(const HttpResponse& response, const std::string& message);

// Replaces the system's trusted certificates, which a worker's file view may lack. Call it first.
void SetDefaultCertificatePath(const std::string& path);

// For a command outside a local pool, whose hosts reach exactly the addresses that start with
// `address_prefix`. `create_socket` returns a TCP socket for those, or -1. Call it first.
void SetPoolNetwork(const std::string& address_prefix, std::function<int()> create_socket);

}  // namespace flockfork
