#pragma once

#include <absl/status/statusor.h>

#include "base/unique_fd.h"

namespace flockfork {

// Returns the root directory of a new tmpfs that is attached to no mount namespace. Unlike a memfd,
// its files get huge pages whatever the system's shmem_enabled setting is, except for "deny".
absl::StatusOr<UniqueFd> CreateImageFileSystem();

}  // namespace flockfork
