// `flockfork local up --host-directory`: paths at which each host has files of its own.
#pragma once

#include "local/pool_layout.h"

namespace flockfork {

// Creates the mount points, and returns their canonical paths.
absl::StatusOr<std::vector<std::string>> CreateMountPoints(
    const std::vector<std::string>& paths, const std::filesystem::path& pool_directory);

// Creates the directories of `node`, or empties them.
void ResetHostDirectories(const PoolLayout& layout, const Node& node);

// Mounts the directories of `node` for the calling process, which has one thread, and for its
// future children. Has no effect on an etcd member.
absl::Status EnterHostDirectories(const PoolLayout& layout, const Node& node);

}  // namespace flockfork
