#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>

namespace flockfork {

struct DirectoryIdentity {
  uint64_t inode = 0;
  int64_t birth_time_ns = 0;  // 0 if the file system has none.

  bool operator==(const DirectoryIdentity&) const = default;
};

// Unlike GetFileIdentity, asks no file server. All 0 after an error. `path` can be empty.
inline DirectoryIdentity ReadDirectoryIdentity(int directory_fd, const char* path) {
  struct statx status {};
  statx(directory_fd, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_BTIME, &status);
  if ((status.stx_mask & STATX_BTIME) == 0) return {.inode = status.stx_ino};
  return {status.stx_ino, status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec};
}

}  // namespace flockfork
