#pragma once

#include <filesystem>
#include <set>

#include "map/record/job_recorder.h"

namespace flockfork {

// Blocks until the file system of `directory` answers. Unlike stat, no cache answers for it.
absl::Status ProbeFileSystem(const std::filesystem::path& directory);

// Starts threads that probe `directories` until the process exits, and that record a stall while
// one of them has not answered for 10 s. Unless `is_cleanup`, a thread that is blocked in a file
// system that long counts too.
void StartDirectoryMonitor(std::set<std::filesystem::path> directories, bool is_cleanup,
                           JobRecorder& recorder);

}  // namespace flockfork
