#include "storage/uploads/s3_object.h"

#include "storage/s3_request.h"

namespace flockfork {

absl::StatusOr<S3ObjectInfo> InspectS3Object(const std::string& url, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(const HttpRequest request, MakeS3Request("HEAD", url, access.credentials));
  FF_ASSIGN_OR_RETURN(const HttpResponse response, SendS3Request(request, HasEtag, access));
  if (response.status_code == 403) return S3ObjectInfo{S3ObjectInfo::kDenied};
  if (response.status_code == 404) return S3ObjectInfo{S3ObjectInfo::kAbsent};
  FF_RETURN_IF_ERROR(CheckS3Response(response, access.credentials));
  return S3ObjectInfo{S3ObjectInfo::kPresent, response.GetHeader("etag"),
                      response.GetHeader(kObjectIdHeader)};
}

absl::StatusOr<std::string> ReadS3Object(const std::string& url, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(HttpRequest request, MakeS3Request("GET", url, access.credentials));
  std::string content;
  request.consume_body = [&](const HttpResponse&, uint64_t offset, std::string_view bytes) {
    content.resize(offset);
    content += bytes;
    return true;
  };
  const auto is_complete = [](const HttpResponse& response) {
    return HasEtag(response) && !response.IsDelimitedByClose();
  };
  FF_ASSIGN_OR_RETURN(const HttpResponse response, SendS3Request(request, is_complete, access));
  FF_RETURN_IF_ERROR(CheckS3Response(response, access.credentials));
  content.resize(response.body_bytes);
  return content;
}

absl::Status DeleteS3Object(const std::string& url, const std::string& etag,
                            const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(HttpRequest request, MakeS3Request("DELETE", url, access.credentials));
  if (!etag.empty()) request.headers.push_back("If-Match: " + etag);
  FF_ASSIGN_OR_RETURN(const HttpResponse response, SendS3Request(request, HasNoContent, access));
  // The server does not implement the condition.
  if (response.status_code == 501 && !etag.empty()) return DeleteS3Object(url, "", access);
  if (FindS3ErrorCode(response) == "NoSuchKey") return absl::OkStatus();
  return CheckS3Response(response, access.credentials);
}

}  // namespace flockfork
