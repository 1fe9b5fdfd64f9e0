// The log in which the shim lists the files that the processes of a resident parent use before the
// fork point, or those of a task. It is a sequence of entries, each followed by its text.
#pragma once

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <optional>

#include "base/text_file.h"

namespace flockfork {

// The path of a resident parent's log.
inline constexpr char kFileLogVariable[] = "FLOCKFORK_MAP_FILE_LOG";
// Is set if that parent is stored and ended at its fork point.
inline constexpr char kStoredImageVariable[] = "FLOCKFORK_MAP_FILE_LOG_OF_IMAGE";
// The name of the memfd that is a task's log.
inline constexpr char kTaskFileLogName[] = "flockfork-task-files";

// No user can set the change time, so every write, rename or replacement gives another version.
struct FileVersion {
  uint64_t inode = 0;
  uint64_t size_bytes = 0;
  int64_t change_time_ns = 0;

  bool operator==(const FileVersion&) const = default;
};

enum class FileAccess : uint32_t {
  kRead,
  kChange,          // The process writes, renames or deletes the file or directory, or may do so.
  kLinkResolution,  // The path has a symbolic link. A zero byte and its canonical form follow it.
  kDetachment,      // The file is open for writing at the fork point, so tasks get copies.
  kDatabaseOpen,    // Only before the fork point: an open for writing with the flags of SQLite.
  kDatabaseWrite,   // The process writes to such a file.
  // Only in a task, and without a version:
  kSuccessfulLookup,
  kFailedLookup,  // The path does not exist.
  kListing,
  // Only before the fork point. The open of a stream with "+" is a change without such a close.
  kStreamOpen,
  kUnwrittenStreamClose,
  kPrivateCopy,  // Only in a task: an open for reading and writing, which copies an existing file.
};

struct FileLogEntry {
  FileVersion version;  // Just before the access. All 0 unless the path leads to a regular file.
  uint64_t device = 0;
  uint64_t root_mount_id = 0;  // Of the process.
  FileAccess access{};
  uint32_t path_length = 0;
  int64_t modification_time_ns = 0;
};

// Calls `visit` with each entry of the log `fd` and its path.
template <typename Visitor>
absl::Status ReadFileLog(int fd, Visitor visit) {
  constexpr size_t kMaxLogBytes = size_t{256} << 20;  // About 2 million opens.
  FF_ASSIGN_OR_RETURN(const std::string log,
                      ReadTextFile(absl::StrCat("/proc/self/fd/", fd), kMaxLogBytes));
  FileLogEntry entry;
  for (size_t offset = 0; offset + sizeof entry <= log.size(); offset += entry.path_length) {
    std::memcpy(&entry, &log[offset], sizeof entry);
    offset += sizeof entry;
    visit(entry, log.substr(offset, entry.path_length));
  }
  return absl::OkStatus();
}

// Removes what a lookup ignores. A component ".." stays, since it can follow a symbolic link.
inline std::string SimplifyPath(const std::filesystem::path& path) {
  std::filesystem::path result;
  for (const std::filesystem::path& name : path) {
    if (!name.empty() && name != ".") result /= name;
  }
  return result;
}

// Ignores the case, as some file servers do.
inline uint32_t HashFileName(absl::string_view name) {
  return std::hash<std::string>()(absl::AsciiStrToLower(name));
}

inline int64_t ToNanoseconds(const auto& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Reads the clock of file times.
inline int64_t ReadFileClockNanoseconds() {
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return ToNanoseconds(now);
}

// Returns 0 after an error.
inline uint64_t ReadMountId(const std::string& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), /*flags=*/0, STATX_MNT_ID, &status);
  return status.stx_mnt_id;
}

// Returns std::nullopt unless `path` leads to a regular file. Bypasses the attribute cache of a
// network file system.
inline std::optional<FileVersion> ReadFileVersion(int directory_fd, const char* path) {
  struct statx status {};
  if (statx(directory_fd, path, AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) != 0 ||
      !S_ISREG(status.stx_mode)) {
    return std::nullopt;
  }
  return FileVersion{status.stx_ino, status.stx_size, ToNanoseconds(status.stx_ctime)};
}

}  // namespace flockfork
