// Output files that are open at the fork point. Each task continues a copy of its own.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "protocol/map/task_output.h"

namespace flockfork {

// Called at the fork point. Saves the content and the offset of the regular file `fd`, and makes
// `fd` read-only, so that another thread's write fails instead of being lost.
absl::Status DetachOutputFile(int fd);

// Leaves `fd` to the caller. A file without a further descriptor no longer counts as detached.
void ForgetDetachedDescriptor(int fd);

std::vector<std::string> ListDetachedFiles();

// Called in a task's process, after ff_delegate_file_output.
absl::Status ReopenDetachedFiles();

}  // namespace flockfork
