// A substitute is the path that replaces {} if no file holds the input as the program expects it.
// It names a missing entry of /proc, which not even root can create. So it is the same on every
// host and in every container, and only a process with the shim can open it.
#pragma once

#include <filesystem>

namespace flockfork {

inline constexpr char kSubstituteDirectory[] = "/proc";
// Has no separator at which a script could cut it, so it identifies a derived name.
inline constexpr char kSubstituteNamePrefix[] = "flockforkreads";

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
