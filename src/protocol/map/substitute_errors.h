// The refusals for a program that misuses a substitute.
#pragma once

#include <string>

#include "base/status.h"
#include "protocol/map/substitute_path.h"

namespace flockfork {

inline absl::Status MakeDerivedPathError(const std::string& path) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "the program derives the path %s from that of its input, but for a compressed file, lanes, a "
      "stream or a resident parent, {} names no real file; pass an output's path or a sample's "
      "name as an argument of its own, and a mate file with a second --input",
      path));
}

inline absl::Status MakeMissingShimError(const std::string& program_path) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "only the forked process can open the input, not %s, which is statically linked, is written "
      "in Go, or lacks LD_PRELOAD and FLOCKFORK_* in its environment; for a compressed file, "
      "lanes, "
      "a stream or a resident parent, {} names no real file",
      program_path));
}

}  // namespace flockfork
