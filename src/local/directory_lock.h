#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Waits for the exclusive flock(2) on `directory`. Closing the result releases it.
inline absl::StatusOr<UniqueFd> LockDirectory(const std::filesystem::path& directory) {
  UniqueFd lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.IsValid() || TEMP_FAILURE_RETRY(flock(lock.Get(), LOCK_EX)) != 0) {
    return MakeErrnoError("cannot lock %s", directory.string());
  }
  return lock;
}

}  // namespace flockfork
