// A detached process that deletes the command's temporary files after the command has ended, also
// by SIGKILL. All functions but StartCleanupProcess are thread-safe, and do nothing without it.
#pragma once

#include <filesystem>

namespace flockfork {

// The calling process must have one thread. After a failure, the files only stay.
void StartCleanupProcess();

// Has the entry that is now at `path` deleted recursively, unless another has replaced it by then.
void ScheduleCleanup(const std::filesystem::path& path);

void CancelCleanup(const std::filesystem::path& path);

}  // namespace flockfork
