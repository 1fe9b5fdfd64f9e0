#pragma once

namespace flockfork {

// The daemon's reason for ending a process whose private writes may have failed. The worker of
// `flockfork map` takes it for a fault of its host, and not for a crash of the task.
inline constexpr char kFullDiskReason[] =
    "the host's data_directory has been full, so the process's files can be incomplete";

}  // namespace flockfork
