#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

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
  // Such a body can be truncated without an error.
  bool IsDelimitedByClose() const {
    // Any transfer encoding overrides the length.
    return !has_frames &&
           (!headers.contains("content-length") || headers.contains("transfer-encoding")) &&
           !absl::StrContains(absl::AsciiStrToLower(GetHeader("transfer-encoding")), "chunked");
  }
};

struct HttpRequest {
  std::string method = "GET";
  std::string url;
  std::vector<std::string> headers;
  std::string_view body;
  bool is_s3 = false;  // Is signed if there are keys, and follows no redirect.
  bool is_presigned = false;
  // Unless the server has answered this process before, a failure to connect is hardly repeated.
  bool is_first_contact = false;
  // The server can work for minutes before it answers, so a stall is repeated for 10 minutes.
  bool is_slow = false;
  // Receives the body of a successful response, from offset 0 in each attempt. Returning false
  // completes the request.
  std::function<bool(const HttpResponse&, uint64_t offset, std::string_view bytes)> consume_body;
  // Selects responses that are repeated although their status code is not that of a temporary
  // error.
  std::function<bool(const HttpResponse&)> is_temporary_error;
};

// Repeats `request` after temporary errors, and after a reply that ends inside its headers or its
// delimited body. The messages of errors contain no URL.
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
