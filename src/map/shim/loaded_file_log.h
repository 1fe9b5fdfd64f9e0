// Writes the log of map/resident/file_log_format.h.
#pragma once

#include "base/status.h"
#include "protocol/map/file_log_format.h"

namespace flockfork {

// Returns null outside the processes of `flockfork serve`.
const char* GetResidentLogPath();

// Called in a task's process. Returns the descriptor of a new log, which stays open. The processes
// that the task starts append to it too, for as long as that process exists.
absl::StatusOr<int> CreateTaskFileLog(const std::string& working_directory);

// Returns that `working_directory`, unless the caller has moved to another directory.
std::optional<std::string> FindTaskWorkingDirectory();

// Returns whether `path` names that `working_directory`, and the task's host lacks it.
bool IsMissingWorkingDirectory(const char* path);

// In that case, returns a path of the deleted directory in which the task has started.
std::optional<std::string> FindWorkingDirectorySubstitute(const char* path);

// Returns the time of CreateTaskFileLog in all those processes, by ReadFileClockNanoseconds, and
// else 0.
int64_t GetTaskStartNanoseconds();

// Logs an access that is about to happen, if the process has a log and that needs it.
absl::Status LogFileAccess(FileAccess access, int directory_fd, const char* path);

// Called for each lstat(2) of the thread. Returns what to log if it has failed. Async-signal-safe.
FileAccess ClassifyLinkLookup(std::string_view path);

// Returns whether the caller is in a task, and `path` belongs to the operating system, whose
// programs and libraries can have another patch level on each host.
bool IsSystemFileOfTask(std::string_view path);

// LogFileAccess, unless IsSystemFileOfTask.
absl::Status LogApplicationFile(FileAccess access, const char* path);

// LogFileAccess for openat(2).
absl::Status LogFileOpen(int directory_fd, const char* path, int flags);

// Logs a Removal in any process of a task.
absl::Status LogDeferredRemoval(uint64_t inode, const std::string& path);

}  // namespace flockfork
