// A multipart upload as a destination. Its completion lists each part's ETag and ends the upload,
// so a late writer can neither put other bytes into the object nor change it afterwards.
#pragma once

#include <memory>

#include "storage/destination_storage.h"

namespace flockfork {

// Completes `destination`, which has its name.
absl::Status BeginS3Output(proto::Destination& destination, const StorageAccess& access);

// The result must not outlive the arguments.
std::unique_ptr<DestinationStorage> OpenS3Output(const proto::Destination& destination,
                                                 const StorageAccess& access);

absl::Status PutS3Object(const std::string& url, std::string_view content,
                         const StorageAccess& access);

}  // namespace flockfork
