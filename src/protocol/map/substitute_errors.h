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

inline constexpr char kInputBypassCause[] =
    "a wrapper must keep LD_PRELOAD and FLOCKFORK_*, as in LD_PRELOAD=LIBRARY:$LD_PRELOAD, and map "
    "sees only opens through glibc, which Go and statically linked programs bypass";

inline absl::Status MakeMissingShimError(const std::string& program_path) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s opens the input without the shim, but for a compressed file, lanes, a stream or a "
      "resident parent, {} names no real file; %s",
      program_path, kInputBypassCause));
}

}  // namespace flockfork
