// Size-prefixed protobuf messages on the admin socket.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message_lite.h>

#include "base/time.h"
#include "base/unique_fd.h"
#include "results/chunk_codec.h"

namespace flockfork {

inline constexpr uint32_t kAdminProtocolVersion = 3;
inline constexpr size_t kMaxAdminRequestBytes = size_t{64} << 10;
inline constexpr Duration kAdminRequestTimeout = 10s;

// Returns Unavailable, with advice, if no daemon listens on `socket_path`.
absl::StatusOr<UniqueFd> ConnectToDaemon(const std::string& socket_path);

// Both return Unavailable if the connection breaks or times out.
absl::Status SendFrame(int socket_fd, const google::protobuf::MessageLite& message,
                       int attached_fd = -1);
absl::Status ReceiveFrame(int socket_fd, google::protobuf::MessageLite& message, size_t max_bytes,
                          Duration timeout, UniqueFd* attached_fd = nullptr);

// Equals SendFrame for an AdminResponse that has only `chunk`, but does not copy it.
absl::Status SendDataFrame(int socket_fd, EncodedChunk chunk);

}  // namespace flockfork
