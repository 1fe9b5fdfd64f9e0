#pragma once

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

absl::StatusOr<proto::FileIdentity> GetFileIdentity(int fd);

// Opens the file behind `fd` again, as a new open file description.
UniqueFd ReopenFile(int fd, int flags);

}  // namespace flockfork
