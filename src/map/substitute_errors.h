// The refusals for a program that misuses the empty file whose path has replaced a placeholder.
#pragma once

#include <string>

#include "base/status.h"

namespace flockfork {

inline constexpr char kSubstituteNamePrefix[] = "reads_";

inline absl::Status MakeDerivedPathError(const std::string& path) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "the program derives the path %s from that of its input, but for a compressed file, a stream "
      "or a resident parent, {} names an empty file of the installation; pass an output's path as "
      "an argument of its own, and a mate file with a second --input",
      path));
}

inline absl::Status MakeMissingShimError(const std::string& program_path) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "only the forked process can open the input, not %s, which is statically linked or lacks "
      "LD_PRELOAD and FLOCKFORK_* in its environment, and so would read an empty file",
      program_path));
}

}  // namespace flockfork
