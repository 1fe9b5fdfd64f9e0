// A killed process keeps its descriptors open until its last thread has exited, and a thread that
// waits for a FUSE reply cannot exit. Descriptors that have to close regardless belong in a table
// that only one other thread has.
#pragma once

#include <vector>

#include "base/status.h"

namespace flockfork {

// Gives the calling thread a descriptor table of its own with only `kept_fds` and standard streams.
bool IsolateDescriptors(std::vector<int> kept_fds);

// Returns the read end of a pipe that hangs up when this process is killed or exits.
absl::StatusOr<int> GetProcessExitPipe();

}  // namespace flockfork
