#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <vector>

namespace flockfork {

struct MemoryLimit {
  uint64_t limit_bytes = 0;
  uint64_t available_bytes = 0;  // Free, or reclaimable by the kernel.
};

// Returns the machine's memory, and the limits of the cgroups (version 2) of process `pid`.
// `root_directory` contains proc and sys.
std::vector<MemoryLimit> ReadMemoryLimits(pid_t pid, const std::filesystem::path& root_directory);

// Returns the memory that is available within all limits of this process.
uint64_t ReadAvailableMemoryBytes();

}  // namespace flockfork
