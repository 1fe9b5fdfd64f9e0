#include "storage/s3_request.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/synchronization/mutex.h>
#include <absl/time/clock.h>
#include <openssl/sha.h>
#include <tinyxml2.h>

#include <algorithm>
#include <array>

namespace flockfork {
namespace {

constexpr size_t kMinRedactedBytes = 8;  // A shorter secret would match words of a message.
constexpr int kMaxIncompleteReplyCount = 5;
constexpr char kRegionHeader[] = "x-amz-bucket-region";
constexpr char kBodyHashPrefix[] = "x-amz-content-sha256: ";

// The encoding of Signature Version 4. libcurl signs the path and the query as they are given.
std::string EncodeUrlPart(std::string_view text, bool keeps_slashes = false) {
  std::string encoded_text;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || absl::StrContains("-._~", character) ||
        (keeps_slashes && character == '/')) {
      encoded_text += character;
    } else {
      absl::StrAppendFormat(&encoded_text, "%%%02X", static_cast<unsigned char>(character));
    }
  }
  return encoded_text;
}

std::string GetBucketUrl(const std::string& bucket, const std::string& region,
                         const proto::StorageCredentials& credentials) {
  if (!credentials.endpoint_url().empty()) {
    return absl::StrCat(absl::StripSuffix(credentials.endpoint_url(), "/"), "/", bucket);
  }
  const std::string domain =
      absl::StrCat("s3.", region, ".amazonaws.com", region.starts_with("cn-") ? ".cn" : "");
  // AWS's wildcard certificate covers no name with a further dot.
  return absl::StrContains(bucket, '.') ? absl::StrCat("https://", domain, "/", bucket)
                                        : absl::StrCat("https://", bucket, ".", domain);
}

// The regions that servers have named for their buckets. Thread-safe.
class BucketRegions {
 public:
  std::string GetRegion(const std::string& bucket, const proto::StorageCredentials& credentials) {
    const absl::MutexLock lock(&mutex_);
    const auto entry = regions_.find({credentials.endpoint_url(), bucket});
    return entry == regions_.end() ? credentials.region() : entry->second;
  }

  void SetRegion(const std::string& bucket, const std::string& region,
                 const proto::StorageCredentials& credentials) {
    const absl::MutexLock lock(&mutex_);
    regions_[{credentials.endpoint_url(), bucket}] = region;
  }

 private:
  absl::Mutex mutex_;
  std::map<std::pair<std::string, std::string>, std::string> regions_ ABSL_GUARDED_BY(mutex_);
};

BucketRegions& GetBucketRegions() {
  static auto* const regions = new BucketRegions;
  return *regions;
}

// Returns the region of the bucket if `response` refuses `request` for having another one.
std::optional<std::string> FindOtherRegion(const HttpRequest& request, const HttpResponse& response,
                                           const StorageAccess& access) {
  const int status_code = response.status_code;
  if (status_code / 100 != 3 && status_code != 400 && status_code != 403) return std::nullopt;
  std::string region = response.GetHeader(kRegionHeader);
  if (region.empty()) region = FindXmlText(response.body, "Region");
  // Only the reply to HeadBucket always has the header, even if it denies the access.
  if (region.empty() && (status_code == 301 || (status_code == 400 && request.method == "HEAD") ||
                         FindS3ErrorCode(response) == "IllegalLocationConstraintException")) {
    const HttpRequest bucket_request{
        .method = "HEAD",
        .url = GetBucketUrl(request.s3_bucket, request.s3_region, access.credentials) + "/",
        .headers = {kBodyHashPrefix + HashBody("")},
        .s3_bucket = request.s3_bucket,
        .s3_region = request.s3_region};
    region =
        SendHttpRequest(bucket_request, access).value_or(HttpResponse()).GetHeader(kRegionHeader);
  }
  if (region.empty() || region == request.s3_region || !IsRegionName(region)) return std::nullopt;
  return region;
}

absl::StatusOr<HttpResponse> SendToBucketRegion(HttpRequest& request, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(HttpResponse response, SendHttpRequest(request, access));
  const std::optional<std::string> region = FindOtherRegion(request, response, access);
  if (!region.has_value()) return response;
  const std::string& bucket = request.s3_bucket;
  GetBucketRegions().SetRegion(bucket, *region, access.credentials);
  if (request.is_presigned) return response;  // Its URL has the signature.
  request.url.replace(0, GetBucketUrl(bucket, request.s3_region, access.credentials).size(),
                      GetBucketUrl(bucket, *region, access.credentials));
  request.s3_region = *region;
  return SendHttpRequest(request, access);
}

bool IsTemporaryS3Error(const HttpResponse& response) {
  const std::string code = FindS3ErrorCode(response);
  return code == "InternalError" || code == "SlowDown" || code == "RequestTimeout" ||
         code == "ServiceUnavailable" || code == "OperationAborted";
}

std::string SuggestRemedy(const HttpResponse& response, const std::string& code,
                          const proto::StorageCredentials& credentials) {
  if (code == "ExpiredToken" || code == "TokenRefreshRequired") {
    return "; the credentials have expired, so renew them and run the job again";
  }
  if (response.status_code != 401 && response.status_code != 403 &&
      !absl::StrContains(code, "Token")) {
    return "";
  }
  return absl::StrCat(credentials.access_key_id().empty()
                          ? "; the job has no credentials"
                          : "; the credentials are wrong, have expired or lack this permission",
                      ", so set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE");
}

}  // namespace

std::string HashBody(std::string_view body) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(body.data()), body.size(), digest.data());
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

std::string FormatS3Query(const S3Query& query) {
  std::string text;
  for (const auto& [name, value] : query) {
    absl::StrAppend(&text, text.empty() ? "" : "&", name, "=", EncodeUrlPart(value));
  }
  return text;
}

absl::StatusOr<HttpRequest> MakeS3Request(const std::string& method, const std::string& url,
                                          const proto::StorageCredentials& credentials,
                                          const S3Query& query, std::string_view body) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(url.substr(url.find("//") + 2), absl::MaxSplits('/', 1));
  const auto& [bucket, key] = parts;
  if (bucket.empty() || EncodeUrlPart(bucket) != bucket || key.empty() || key.ends_with('/')) {
    return absl::InvalidArgumentError("the URL must have the form s3://BUCKET/KEY");
  }
  const std::string path = query.contains("prefix") ? "" : key;
  const std::string region = GetBucketRegions().GetRegion(bucket, credentials);
  HttpRequest request{.method = method,
                      .url = absl::StrCat(GetBucketUrl(bucket, region, credentials), "/",
                                          EncodeUrlPart(path, /*keeps_slashes=*/true)),
                      .headers = {kBodyHashPrefix + HashBody(body)},
                      .body = body,
                      .s3_bucket = bucket,
                      .s3_region = region};
  if (!query.empty()) absl::StrAppend(&request.url, "?", FormatS3Query(query));
  return request;
}

bool HasEtag(const HttpResponse& response) { return !response.GetHeader("etag").empty(); }

bool HasNoContent(const HttpResponse& response) { return response.status_code == 204; }

ReplyCheck RequireXmlRoot(const std::string& name) {
  return [name](const HttpResponse& response) {
    tinyxml2::XMLDocument document;
    return document.Parse(response.body.data(), response.body.size()) == tinyxml2::XML_SUCCESS &&
           document.FirstChildElement(name.c_str()) != nullptr;
  };
}

absl::StatusOr<HttpResponse> SendS3Request(HttpRequest request, const ReplyCheck& is_complete,
                                           const StorageAccess& access) {
  const auto is_incomplete = [&is_complete](const HttpResponse& response) {
    return is_complete != nullptr && response.IsSuccess() && FindS3ErrorCode(response).empty() &&
           !is_complete(response);
  };
  int incomplete_count = 0;
  request.is_temporary_error = [&](const HttpResponse& response) {
    return IsTemporaryS3Error(response) ||
           (is_incomplete(response) && ++incomplete_count < kMaxIncompleteReplyCount);
  };
  FF_ASSIGN_OR_RETURN(HttpResponse response, SendToBucketRegion(request, access));
  if (!is_incomplete(response)) return response;
  return absl::FailedPreconditionError(absl::StrFormat(
      "the reply to %s has status %d, but is empty or malformed; check AWS_ENDPOINT_URL",
      request.method, response.status_code));
}

bool IsRegionName(std::string_view region) {
  return std::ranges::all_of(region, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  });
}

std::string FindS3ErrorCode(const HttpResponse& response) {
  return FindXmlText(response.body, "Code");
}

bool HasSkewedClock(const HttpResponse& response) {
  constexpr absl::Duration kMaxClockSkew = absl::Minutes(15);
  const absl::Time now = absl::Now();
  return response.status_code == 403 &&
         absl::AbsDuration(response.ParseTime("date").value_or(now) - now) >= kMaxClockSkew;
}

absl::Status CheckS3Response(const HttpResponse& response,
                             const proto::StorageCredentials& credentials) {
  const std::string code = FindS3ErrorCode(response);
  if (response.IsSuccess() && code.empty()) return absl::OkStatus();
  std::string cause = absl::StrCat("status ", response.status_code);
  if (!code.empty()) {
    absl::StrAppend(&cause, ", ", code, ": ",
                    absl::StripSuffix(FindXmlText(response.body, "Message"), "."));
  }
  for (const std::string& secret : {credentials.access_key_id(), credentials.secret_access_key(),
                                    credentials.session_token()}) {
    if (secret.size() >= kMinRedactedBytes) absl::StrReplaceAll({{secret, "..."}}, &cause);
  }
  if (code == "RequestTimeTooSkewed" || HasSkewedClock(response)) {
    return absl::UnavailableError(cause + "; synchronize the clock of the host that has sent it");
  }
  if (IsTemporaryS3Error(response)) return absl::UnavailableError(cause);
  return MakeResponseError(response, cause + SuggestRemedy(response, code, credentials));
}

std::string FindXmlText(const std::string& xml, const char* name) {
  tinyxml2::XMLDocument document;
  document.Parse(xml.data(), xml.size());
  const tinyxml2::XMLElement* const element =
      tinyxml2::XMLConstHandle(document).FirstChildElement().FirstChildElement(name).ToElement();
  return element == nullptr || element->GetText() == nullptr ? "" : element->GetText();
}

}  // namespace flockfork
