#pragma once

#include <filesystem>
#include <set>

#include "map/record/job_recorder.h"

namespace flockfork {

// Blocks until the file system of `directory` answers. Unlike stat, no cache answers for it.
absl::Status ProbeFileSystem(const std::filesystem::path& directory);

// Starts threads that probe `directories` until the process exits, and that record a stall while
// one of them has not answered for 10 s, or a thread has been blocked in a file system that long.
void StartDirectoryMonitor(std::set<std::filesystem::path> directories, JobRecorder& recorder);

}  // namespace flockfork
