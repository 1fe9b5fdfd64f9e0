// SQLite opens a database for writing, and creates two files beside it, even if it only reads.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>
#include <string_view>

#include "base/unique_fd.h"

namespace flockfork {

inline bool IsDatabaseLog(std::string_view path) { return path.ends_with("-wal"); }

// Removes the suffix of a write-ahead log or of its index, if `path` has one.
inline std::string GetDatabasePath(const std::string& path) {
  const bool has_suffix = IsDatabaseLog(path) || path.ends_with("-shm");
  return has_suffix ? path.substr(0, path.rfind('-')) : path;
}

// Releases the calling process's POSIX locks of the file.
inline bool IsSqliteDatabase(int directory_fd, const std::string& name) {
  constexpr std::string_view kMagic = "SQLite format 3";
  if (struct stat status{};
      fstatat(directory_fd, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0 ||
      !S_ISREG(status.st_mode)) {
    return false;
  }
  const UniqueFd file(
      openat(directory_fd, name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  std::string magic(kMagic.size(), '\0');
  return read(file.Get(), magic.data(), magic.size()) > 0 && magic == kMagic;
}

}  // namespace flockfork
