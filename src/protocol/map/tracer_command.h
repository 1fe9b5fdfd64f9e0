// flockfork-trace CONTROL_SOCKET_PATH INPUT_SIZES PROGRAM_PATH ARGV...
//
// Executes a program that does not load the shim. A detached process traces it and its descendants,
// and logs their files as the shim would. INPUT_SIZES has the size of each input, with commas.
#pragma once

#include <string_view>

#include "protocol/map/file_log_format.h"

namespace flockfork::tracer_command {

inline constexpr char kRelativePath[] = "flockfork/flockfork-trace";  // From the shim's directory.

// Precedes each entry of the program's environment for which AffectsTracer is true.
inline constexpr std::string_view kVariablePrefix = "FLOCKFORK_TRACED_";

inline bool AffectsTracer(std::string_view entry) {
  return entry.starts_with("LD_") || entry.starts_with(kFileLogVariable);
}

}  // namespace flockfork::tracer_command
