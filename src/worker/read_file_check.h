#pragma once

#include "base/status.h"

namespace flockfork {

// Reads the log of protocol/map/file_log_format.h of a task that has ended. Fails if that task and
// an earlier one of this worker have read different versions at one path, which only a file system
// that is not served allows. Thread-safe.
absl::Status CheckReadFiles(int log_fd);

}  // namespace flockfork
