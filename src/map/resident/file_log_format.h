// The log in which the shim lists the files that a resident parent's processes open before the fork
// point. It is a sequence of entries, each followed by an absolute path.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <optional>

namespace flockfork {

// The path of the log. Without it the shim logs nothing.
inline constexpr char kFileLogVariable[] = "FLOCKFORK_MAP_FILE_LOG";

// No user can set the change time, so every write, rename or replacement gives another version.
struct FileVersion {
  uint64_t inode = 0;
  uint64_t size_bytes = 0;
  int64_t change_time_ns = 0;

  bool operator==(const FileVersion&) const = default;
};

struct FileLogEntry {
  FileVersion version;  // Just before the open.
  int32_t open_flags = 0;
  uint32_t path_length = 0;
};

// Returns std::nullopt unless `path` leads to a regular file. Bypasses the attribute cache of a
// network file system.
inline std::optional<FileVersion> ReadFileVersion(int directory_fd, const char* path) {
  struct statx status {};
  if (statx(directory_fd, path, AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) != 0 ||
      !S_ISREG(status.stx_mode)) {
    return std::nullopt;
  }
  return FileVersion{status.stx_ino, status.stx_size,
                     status.stx_ctime.tv_sec * 1'000'000'000 + status.stx_ctime.tv_nsec};
}

}  // namespace flockfork
