// Size-prefixed protobuf messages on the admin socket.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message_lite.h>

#include <span>

#include "base/time.h"

namespace flockfork {

inline constexpr uint32_t kAdminProtocolVersion = 1;

// Both return Unavailable if the connection breaks or times out.
absl::Status SendFrame(int socket_fd, const google::protobuf::MessageLite& message);
absl::Status ReceiveFrame(int socket_fd, google::protobuf::MessageLite& message, size_t max_bytes,
                          Duration timeout);

// Equals SendFrame for an AdminResponse that has only `data`, but does not copy it.
absl::Status SendDataFrame(int socket_fd, std::span<const std::byte> data);

}  // namespace flockfork
