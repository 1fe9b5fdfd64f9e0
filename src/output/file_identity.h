#pragma once

#include <string>
#include <utility>

#include "protocol/map/file_log_format.h"

namespace flockfork {

// Returns the inode and the birth time of `path`, or 0 for each that is unknown.
inline std::pair<uint64_t, int64_t> ReadFileIdentity(const std::string& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), /*flags=*/0, STATX_INO | STATX_BTIME, &status);
  return {status.stx_ino,
          (status.stx_mask & STATX_BTIME) != 0 ? ToNanoseconds(status.stx_btime) : 0};
}

}  // namespace flockfork
