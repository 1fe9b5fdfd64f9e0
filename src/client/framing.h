// The frames of the admin socket.
#pragma once

#include "protocol/framing.h"
#include "results/chunk_codec.h"

namespace flockfork {

inline constexpr uint32_t kAdminProtocolVersion = 4;
inline constexpr size_t kMaxAdminRequestBytes = size_t{64} << 10;
inline constexpr Duration kAdminRequestTimeout = 10s;

// Returns Unavailable, with advice, if no daemon listens on `socket_path`.
absl::StatusOr<UniqueFd> ConnectToDaemon(const std::string& socket_path);

// Equals SendFrame for an AdminResponse that has only `chunk`, but does not copy it.
absl::Status SendDataFrame(int socket_fd, EncodedChunk chunk);

}  // namespace flockfork
