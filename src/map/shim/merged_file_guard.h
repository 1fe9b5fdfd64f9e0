// Only the command writes to the path of a merged file, and only if the job names that path.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

void SetMergedFilePaths(const std::vector<std::string>& paths);

// Returns whether `path`, which need not exist, is one of these. Takes no lock.
bool IsMergedFile(int directory_fd, const char* path);

// Called before the fork point. Returns an empty file in memory if the open would truncate or
// create a regular file, and otherwise no descriptor.
absl::StatusOr<UniqueFd> OpenMergedFileInParent(int directory_fd, const char* path, int flags);

// Returns the path for which OpenMergedFileInParent has created the file `fd`, if it has.
std::optional<std::string> FindReplacedPath(int fd);

// Called in a task. If `path` is a FIFO, gives the task a regular file of its own there.
void HideMergedFifo(int directory_fd, const char* path);

}  // namespace flockfork
