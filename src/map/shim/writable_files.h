// Programs open files for writing that they only read. So before the fork point of a resident
// parent, an existing file counts as the program's own change only once it may have been written.
#pragma once

#include <cstdio>

namespace flockfork {

// Replaces the log entry of a change for an open with `flags`, if it returns true.
bool WatchWritableFile(int directory_fd, const char* path, int flags);

// Call it after each open. That of an overlay copies the file, which gives it another version.
void RecordOpenEffect(int directory_fd, const char* path);

// Call it before a change through `fd`. Async-signal-safe unless the file is watched.
void RecordDescriptorChange(int fd);

// `stream` can be null. It is returned.
FILE* RecordStreamOpen(const char* path, FILE* stream, const char* mode);
void RecordStreamFlush(FILE* stream);
void RecordStreamClose(FILE* stream);

}  // namespace flockfork
