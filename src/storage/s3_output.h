// A multipart upload as a destination. Its completion lists each part's ETag and ends the upload,
// so a late writer can neither put other bytes into the object nor change it afterwards.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "storage/destination_storage.h"

namespace flockfork {

// The parts that a server has, by their indexes.
using StoredParts = std::map<uint32_t, proto::PartReceipt>;

// Completes `destination`, which has its name. If it has an upload, the new one has its object ID.
absl::Status BeginS3Output(proto::Destination& destination, const StorageAccess& access);

// Returns whether `status` is the Aborted of a reply with status 409. AWS then needs a new upload.
bool IsUploadConflict(const absl::Status& status);

// The result must not outlive the arguments.
std::unique_ptr<DestinationStorage> OpenS3Output(const proto::Destination& destination,
                                                 const StorageAccess& access,
                                                 const std::string& commit_condition = "");

// Returns nothing if the server does not tell, as without s3:ListMultipartUploadParts.
absl::StatusOr<std::optional<StoredParts>> ListS3Parts(const proto::Destination& destination,
                                                       const StorageAccess& access);

}  // namespace flockfork
