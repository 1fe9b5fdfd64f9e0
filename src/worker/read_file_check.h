#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"

namespace flockfork {

// Returns a serialized proto::ReadFileList for the log of a task that began at `start_time_ns`, on
// the clock of file times. It omits the files that the task has written.
absl::StatusOr<std::string> ListReadFiles(int log_fd, int64_t start_time_ns);

}  // namespace flockfork
