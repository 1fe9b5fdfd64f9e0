// Recreates a deleted file from a descriptor. Linux links no file without a name, so it is copied.
#pragma once

#include <string>

#include "output/cleanup_process.h"

namespace flockfork {

// Returns whether the file `fd`, which was at `path`, has been deleted or replaced, and not
// renamed.
bool IsFileDeleted(const std::string& path, int fd);

// Returns the size and the modification time of the file `fd`.
ContentVersion ReadContentVersion(int fd);

// Does nothing unless the file `fd`, which had `version` at `path`, has been deleted or replaced.
// The copy is PATH.stale[.N] if `path` has another file, or if the version has changed. If that
// directory cannot take it, it goes to a new one in TMPDIR. Prints the outcome on standard error.
void RestoreDeletedFile(const std::string& path, int fd, ContentVersion version);

}  // namespace flockfork
