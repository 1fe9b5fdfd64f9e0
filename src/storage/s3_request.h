#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "storage/http/http_client.h"

namespace flockfork {

using S3Query = std::map<std::string, std::string>;

// These two return the forms of Signature Version 4.
std::string FormatS3Query(const S3Query& query);
std::string HashBody(std::string_view body);

// `url` is s3://BUCKET/KEY. The result refers to `body`. With a "prefix" in `query`, it is a
// request to the bucket.
absl::StatusOr<HttpRequest> MakeS3Request(const std::string& method, const std::string& url,
                                          const proto::StorageCredentials& credentials,
                                          const S3Query& query = {}, std::string_view body = {});

// Tells whether a response with a successful status has all that the request's reply must have.
using ReplyCheck = std::function<bool(const HttpResponse&)>;

bool HasEtag(const HttpResponse& response);
bool HasNoContent(const HttpResponse& response);
// Returns a check for a well-formed document whose root is `name`.
ReplyCheck RequireXmlRoot(const std::string& name);

// Like SendHttpRequest, but continues in the bucket's region if the reply names another one. Later
// requests start there. Repeats a few times, and then fails, while a reply fails `is_complete`,
// which can be null.
absl::StatusOr<HttpResponse> SendS3Request(HttpRequest request, const ReplyCheck& is_complete,
                                           const StorageAccess& access);

// Returns whether `region` can be a part of a host name.
bool IsRegionName(std::string_view region);

// Returns a code such as "NoSuchKey", or nothing. A response with status 200 can have one too.
std::string FindS3ErrorCode(const HttpResponse& response);

// Whether this host's clock explains a status 403. The reply to HEAD has no error code.
bool HasSkewedClock(const HttpResponse& response);

// Returns the error in `response` with its remedy, or OK.
absl::Status CheckS3Response(const HttpResponse& response,
                             const proto::StorageCredentials& credentials);

// Returns the text of the element `name` directly below the root of `xml`, or nothing.
std::string FindXmlText(const std::string& xml, const char* name);

}  // namespace flockfork
