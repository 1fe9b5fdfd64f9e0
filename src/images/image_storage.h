#pragma once

#include <stop_token>

#include "cluster/cluster_context.h"
#include "cluster/launch/captured_image.h"
#include "proto/stored_image.pb.h"

namespace flockfork {

// Returns the record of `image` without its parts.
proto::StoredImageRecord MakeImageRecord(const CapturedImage& image, const std::string& command);

// Writes `image` to the disks of two hosts, and then lists those in its record, which must exist.
// `data` has what the capture does not know.
absl::Status StoreImage(const ClusterContext& context, const CapturedImage& image,
                        proto::StoredImageData data,
                        const std::vector<std::string>& data_directories,
                        const std::stop_token& stop_token);

}  // namespace flockfork
