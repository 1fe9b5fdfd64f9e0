// Regular files as inputs.
#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "proto/storage.pb.h"

namespace flockfork {

// `fd` is the open regular file `path`.
absl::StatusOr<proto::Location> DescribeSharedFile(const std::string& path, int fd);

// Returns Unavailable unless `fd` is the file of `location`, in that version.
absl::Status CheckFileIdentity(const proto::Location& location, int fd);

// Fails if `fd`, which is the file of `location`, has changed.
absl::Status CheckFileVersion(const proto::Location& location, int fd);

absl::Status ReadSharedFile(const proto::Location& location, uint64_t offset,
                            std::span<char> destination);

}  // namespace flockfork
