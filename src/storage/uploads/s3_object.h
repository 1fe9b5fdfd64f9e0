// Requests for whole objects, with which a job inspects and removes what its output replaces.
#pragma once

#include "storage/storage_access.h"

namespace flockfork {

// Holds Destination.S3Upload.object_id.
inline constexpr char kObjectIdHeader[] = "x-amz-meta-flockfork-id";

struct S3ObjectInfo {
  // Without the permission to list the bucket, an absent object gives kDenied too.
  enum State { kPresent, kAbsent, kDenied };

  State state = kAbsent;
  std::string etag;
  std::string object_id;  // Empty unless a destination has published the object.
};

absl::StatusOr<S3ObjectInfo> InspectS3Object(const std::string& url, const StorageAccess& access);

absl::StatusOr<std::string> ReadS3Object(const std::string& url, const StorageAccess& access);

// Nothing can fence this request, and MinIO ignores `etag`, which may be empty. So `url` must not
// be a name that the job publishes.
absl::Status DeleteS3Object(const std::string& url, const std::string& etag,
                            const StorageAccess& access);

}  // namespace flockfork
