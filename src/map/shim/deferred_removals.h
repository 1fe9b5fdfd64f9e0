// Files and directories that the program created before its fork point, and that any process of a
// task deletes. On a shared file system, other clones and later attempts still need them. So the
// daemon's file guard records the deletion, and the parent removes the entry when the job is
// complete.
#pragma once

#include <cstdint>
#include <string>

namespace flockfork {

// Thread-safe.
void ScheduleFileRemoval(uint64_t inode, const std::string& path);

// Skips a path that names another inode on this host, and a directory that is not empty.
void RemoveScheduledFiles();

}  // namespace flockfork
