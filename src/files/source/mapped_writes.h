#pragma once

#include <sys/types.h>

#include <span>

#include "process/mount_table.h"

namespace flockfork {

// Starts the writeback of the local files that the processes have mapped for writing. That protects
// the pages, so the next write through a mapping sets the file's timestamps. `mounts` are theirs.
void ProtectSharedMappings(std::span<const pid_t> pids, const MountTable& mounts);

}  // namespace flockfork
