// Requests for whole objects, with which a job inspects and removes what its output replaces.
#pragma once

#include <absl/time/time.h>

#include <functional>

#include "base/time.h"
#include "storage/storage_access.h"

namespace flockfork {

// Holds Destination.S3Upload.object_id.
inline constexpr char kObjectIdHeader[] = "x-amz-meta-flockfork-id";
// Is present if Destination.has_index is.
inline constexpr char kIndexFlagHeader[] = "x-amz-meta-flockfork-indexed";

struct S3ObjectInfo {
  // Without the permission to list the bucket, an absent object gives kDenied too.
  enum State { kPresent, kAbsent, kDenied };

  State state = kAbsent;
  std::string etag;
  std::string object_id;  // Empty unless a destination has published the object.
  std::optional<absl::Time> server_time;
  bool has_index = false;  // Its job publishes one.
};

using S3ObjectPredicate = std::function<absl::StatusOr<bool>(const S3ObjectInfo&)>;

// MinIO ignores If-Match on a deletion. So that request is valid only for this long after the
// inspection, by the server's clock.
inline constexpr Duration kDeletionLifetime = 3s;

// Without an endpoint, the server is AWS, which honours If-Match.
inline bool MayIgnoreDeletionCondition(const StorageAccess& access) {
  return !access.credentials.endpoint_url().empty();
}

absl::StatusOr<S3ObjectInfo> InspectS3Object(const std::string& url, const StorageAccess& access);

absl::StatusOr<std::string> ReadS3Object(const std::string& url, const StorageAccess& access);

// Nothing can fence this request, so nobody must write to `url`.
absl::Status DeleteS3Object(const std::string& url, const StorageAccess& access);

// Inspects the object, and deletes it if `may_delete` accepts it. Returns whether it did.
absl::StatusOr<bool> DeleteS3ObjectIf(const std::string& url, const S3ObjectPredicate& may_delete,
                                      const StorageAccess& access);

}  // namespace flockfork
