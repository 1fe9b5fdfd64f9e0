#pragma once

#include <sys/types.h>

#include <filesystem>

namespace flockfork {

// Returns whether an idle snapshot of process `pid` could make an allocation fail: less than an
// eighth of the host's memory or of a limit of the process's cgroups is available, or the kernel
// does not overcommit. `root_directory` contains proc and sys.
bool IsUnderMemoryPressure(pid_t pid, const std::filesystem::path& root_directory);

}  // namespace flockfork
