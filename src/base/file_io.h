// Complete transfers on file descriptors. All functions retry after EINTR and short transfers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/status.h"

namespace flockfork {

absl::Status WriteFully(int fd, std::span<const std::byte> bytes);
absl::Status WriteFullyAt(int fd, uint64_t offset, std::span<const std::byte> bytes);

// Returns the number of bytes read, which is less than destination.size() only at the end of file.
absl::StatusOr<size_t> ReadFullyAt(int fd, uint64_t offset, std::span<std::byte> destination);

}  // namespace flockfork
