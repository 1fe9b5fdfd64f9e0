// Writes the log of protocol/map/file_log_format.h.
#pragma once

#include "base/status.h"
#include "protocol/map/file_log_format.h"

namespace flockfork {

// Returns whether the process belongs to `flockfork serve`, and to no task.
bool HasResidentLog();
// Returns null unless the process descends from a resident parent's command.
const char* GetResidentLogPath();

// Returns whether the process has that log or a task's.
bool HasFileLog();
// Returns whether the process is known to belong to a task. Async-signal-safe.
bool HasTaskLog();

// Makes this process, which is that of a task, and its descendants log to the file of `log_fd`.
void StartTaskLog(int log_fd);

// Logs an access that is about to happen, if the process has a log and that needs it.
absl::Status LogFileAccess(FileAccess access, int directory_fd, const char* path);

// LogFileAccess for the file of `fd`.
absl::Status LogDescriptorAccess(FileAccess access, int fd);

// Logs a change for each inherited descriptor that map/shim/writable_files.h can have watched in
// the previous program.
absl::Status LogInheritedFiles();

// LogFileAccess for openat(2).
absl::Status LogFileOpen(int directory_fd, const char* path, int flags);

// Like LogFileOpen, for a process that also calls LogDatabaseWrite.
absl::Status LogInterposedOpen(int directory_fd, const char* path, int flags);

// Returns whether LogDatabaseWrite must precede each pwrite(2). Async-signal-safe.
bool HasOpenedDatabase();
absl::Status LogDatabaseWrite(int fd);

}  // namespace flockfork
