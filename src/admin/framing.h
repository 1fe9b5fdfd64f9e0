// Size-prefixed protobuf messages on the admin socket.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message_lite.h>

#include "base/time.h"

namespace flockfork {

inline constexpr uint32_t kAdminProtocolVersion = 1;

// Both return Unavailable if the connection breaks or times out.
absl::Status SendFrame(int socket_fd, const google::protobuf::MessageLite& message);
absl::Status ReceiveFrame(int socket_fd, google::protobuf::MessageLite& message, size_t max_bytes,
                          Duration timeout);

}  // namespace flockfork
