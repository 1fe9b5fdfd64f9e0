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

// Completes `destination`, which has its name.
absl::Status BeginS3Output(proto::Destination& destination, const StorageAccess& access);

// The result must not outlive the arguments.
std::unique_ptr<DestinationStorage> OpenS3Output(const proto::Destination& destination,
                                                 const StorageAccess& access,
                                                 const std::string& commit_condition = "");

// Returns nothing if the server does not tell, as without s3:ListMultipartUploadParts.
absl::StatusOr<std::optional<StoredParts>> ListS3Parts(const proto::Destination& destination,
                                                       const StorageAccess& access);

}  // namespace flockfork
