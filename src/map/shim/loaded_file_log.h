#pragma once

#include "base/status.h"

namespace flockfork {

// In a program that `flockfork serve` has started, logs a file that openat(2) is about to open.
absl::Status LogFileOpen(int directory_fd, const char* path, int flags);

}  // namespace flockfork
