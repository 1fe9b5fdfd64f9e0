#include "storage/uploads/s3_object.h"

#include "storage/s3_request.h"
#include "storage/uploads/presigned_request.h"

namespace flockfork {
namespace {

// A policy can deny presigned requests, and a link can be too slow for them.
constexpr int kMaxPresignedDeletionCount = 3;

absl::Status SendDeletion(const HttpRequest& request, const std::string& etag,
                          const StorageAccess& access) {
  HttpRequest conditional_request = request;
  if (!etag.empty()) conditional_request.headers.push_back("If-Match: " + etag);
  FF_ASSIGN_OR_RETURN(const HttpResponse response,
                      SendS3Request(conditional_request, HasNoContent, access));
  // The server does not implement the condition.
  if (response.status_code == 501 && !etag.empty()) return SendDeletion(request, "", access);
  // The object has been replaced or deleted since its inspection.
  if (response.status_code == 412 || FindS3ErrorCode(response) == "NoSuchKey") {
    return absl::OkStatus();
  }
  return CheckS3Response(response, access.credentials);
}

}  // namespace

absl::StatusOr<S3ObjectInfo> InspectS3Object(const std::string& url, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(const HttpRequest request, MakeS3Request("HEAD", url, access.credentials));
  FF_ASSIGN_OR_RETURN(const HttpResponse response, SendS3Request(request, HasEtag, access));
  if (response.status_code == 403 && !HasSkewedClock(response)) {
    return S3ObjectInfo{.state = S3ObjectInfo::kDenied, .server_time = response.ParseTime("date")};
  }
  if (response.status_code == 404) return S3ObjectInfo{S3ObjectInfo::kAbsent};
  FF_RETURN_IF_ERROR(CheckS3Response(response, access.credentials));
  return S3ObjectInfo{S3ObjectInfo::kPresent, response.GetHeader("etag"),
                      response.GetHeader(kObjectIdHeader), response.ParseTime("date"),
                      response.headers.contains(kIndexFlagHeader)};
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

absl::Status DeleteS3Object(const std::string& url, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(const HttpRequest request, MakeS3Request("DELETE", url, access.credentials));
  return SendDeletion(request, /*etag=*/"", access);
}

absl::StatusOr<bool> DeleteS3ObjectIf(const std::string& url, const S3ObjectPredicate& may_delete,
                                      const StorageAccess& access) {
  for (int request_count = 0;; ++request_count) {
    FF_ASSIGN_OR_RETURN(const S3ObjectInfo object, InspectS3Object(url, access));
    FF_ASSIGN_OR_RETURN(const bool is_deletable, may_delete(object));
    if (!is_deletable) return false;
    FF_ASSIGN_OR_RETURN(HttpRequest request, MakeS3Request("DELETE", url, access.credentials));
    if (request_count < kMaxPresignedDeletionCount && object.server_time.has_value() &&
        MayIgnoreDeletionCondition(access) && !access.credentials.access_key_id().empty()) {
      PresignS3Request(request, access.credentials, *object.server_time, kDeletionLifetime);
    }
    const absl::Status status = SendDeletion(request, object.etag, access);
    if (status.ok()) return true;
    if (!request.is_presigned || !absl::IsFailedPrecondition(status)) return status;
  }
}

}  // namespace flockfork
