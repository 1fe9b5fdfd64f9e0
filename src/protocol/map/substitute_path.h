// A substitute is the path that replaces {} if no file holds the input as the program expects it.
// It names a missing entry of /proc, which not even root can create. So it is the same on every
// host and in every container, and only a process with the shim can open it.
#pragma once

#include <sys/stat.h>

#include <climits>
#include <filesystem>

namespace flockfork {

inline constexpr char kSubstituteDirectory[] = "/proc";
// Has no separator at which a script could cut it, so it identifies a derived name.
inline constexpr char kSubstituteNamePrefix[] = "flockforkreads";

// A program sees a substitute as a regular file that it can only read.
inline struct stat DescribeSubstitute(uint64_t inode, int64_t size_bytes) {
  return {.st_ino = inode,
          .st_nlink = 1,
          .st_mode = S_IFREG | S_IRUSR | S_IRGRP | S_IROTH,
          .st_size = size_bytes,
          .st_blksize = PIPE_BUF,
          .st_blocks = (size_bytes + S_BLKSIZE - 1) / S_BLKSIZE};
}

inline struct statx ConvertToStatx(const struct stat& substitute) {
  return {.stx_mask = STATX_BASIC_STATS,
          .stx_blksize = static_cast<uint32_t>(substitute.st_blksize),
          .stx_nlink = 1,
          .stx_mode = static_cast<uint16_t>(substitute.st_mode),
          .stx_ino = substitute.st_ino,
          .stx_size = static_cast<uint64_t>(substitute.st_size),
          .stx_blocks = static_cast<uint64_t>(substitute.st_blocks)};
}

// Like realpath(3), but the last entry, or the target of a link there, can be missing.
inline std::filesystem::path ResolveMissingPath(std::filesystem::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  for (int link_count = 0; link_count < kMaxLinkCount && is_symlink(path, error); ++link_count) {
    path = path.parent_path() / read_symlink(path, error);
  }
  return canonical(path.parent_path(), error) / path.filename();
}

}  // namespace flockfork
