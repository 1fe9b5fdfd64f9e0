#pragma once

#include <filesystem>

#include "base/status.h"

namespace flockfork {

// Returns the bytes that can still be written in `directory`. That includes the limits of its Btrfs
// subvolume, which statvfs(3) does not show.
absl::StatusOr<uint64_t> ReadFreeBytes(const std::filesystem::path& directory);

}  // namespace flockfork
