#pragma once

#include <string>
#include <utility>

#include "protocol/map/file_log_format.h"

namespace flockfork {

// The inode and the birth time, or 0 for each that is unknown.
using FileIdentity = std::pair<uint64_t, int64_t>;

inline FileIdentity GetFileIdentity(const struct statx& status) {
  return {status.stx_ino,
          (status.stx_mask & STATX_BTIME) != 0 ? ToNanoseconds(status.stx_btime) : 0};
}

inline FileIdentity ReadFileIdentity(const std::string& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), /*flags=*/0, STATX_INO | STATX_BTIME, &status);
  return GetFileIdentity(status);
}

}  // namespace flockfork
