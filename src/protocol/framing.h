// Size-prefixed protobuf messages on a Unix stream socket.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message_lite.h>

#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork {

// Converts a result of base/socket_io.h.
absl::Status ToTransferStatus(int error);

// Both return Unavailable if the connection breaks or times out.
absl::Status SendFrame(int socket_fd, const google::protobuf::MessageLite& message,
                       int attached_fd = -1);
absl::Status ReceiveFrame(int socket_fd, google::protobuf::MessageLite& message, size_t max_bytes,
                          Duration timeout, UniqueFd* attached_fd = nullptr);

}  // namespace flockfork
