#pragma once

#include <sys/types.h>

#include "base/status.h"
#include "proto/jobs.pb.h"

namespace flockfork {

class ImageService;

struct ImageCaller {
  int connection_fd = -1;  // Of the admin socket.
  uid_t uid = 0;
  std::string container_id;
};

// Serves AdminRequest::CALL_IMAGES, except for the last response. A call that pins an image returns
// once the connection is closed.
absl::Status ServeImageCall(ImageService& images, const ImageCaller& caller,
                            const std::string& payload);

absl::StatusOr<proto::ParentStatus> DescribeDetachedParent(const ImageService& images,
                                                           const proto::ParentRecord& record);

}  // namespace flockfork
