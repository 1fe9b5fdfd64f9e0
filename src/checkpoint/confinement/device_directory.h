#pragma once

#include <absl/status/status.h>

#include "proto/descriptor.pb.h"

namespace flockfork {

// Copies the directories, links and character devices of a container's /dev, whose root is
// `root_fd`, since a served device cannot be opened. Any other file becomes a socket, which nobody
// can open. Omits the entries of /dev/shm, and what `credentials` cannot reach.
absl::Status CopyDeviceDirectory(int root_fd, const proto::Credentials& credentials,
                                 proto::Mount& mount);

}  // namespace flockfork
