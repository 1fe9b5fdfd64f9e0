// The refusals for a program that misuses the empty file whose path has replaced a placeholder.
#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"

namespace flockfork {

// Has no separator at which a script could cut it, so it identifies a derived name.
inline constexpr char kSubstituteNamePrefix[] = "flockforkreads";

inline bool IsSubstituteFile(const std::filesystem::path& path) {
  std::error_code error;
  return file_size(path, error) == 0 &&
         canonical(path, error).filename().native().starts_with(kSubstituteNamePrefix);
}

inline absl::Status MakeDerivedPathError(const std::string& path) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "the program derives the path %s from that of its input, but for a compressed file, a stream "
      "or a resident parent, {} names an empty file of the installation; pass an output's path or "
      "a sample's name as "
      "an argument of its own, and a mate file with a second --input",
      path));
}

inline absl::Status MakeMissingShimError(const std::string& program_path) {
  return absl::FailedPreconditionError(
      absl::StrFormat("only the forked process can open the input, not %s, which is statically "
                      "linked, is written in Go or lacks "
                      "LD_PRELOAD and FLOCKFORK_* in its environment, and so would read an empty "
                      "file or only the first lane",
                      program_path));
}

}  // namespace flockfork
