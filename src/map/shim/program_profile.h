#pragma once

#include <string>
#include <vector>

#include "map/shim_config.h"

namespace flockfork {

// What happens when a process opens an input.
enum class InputPolicy {
  kForkAtOpen,
  kForkAtRead,
  kProvideEmptyFile,  // For a wrapper that only detects the compression: slices are plain text.
  kProvideRealFile,
  kRefuse,
};

// Which sequence files on a program's command line are references. The others are reads.
enum class ReferenceArguments { kUnknown, kNone, kFirstSequenceFile, kFastaFiles };

struct ProgramProfile {
  InputPolicy input_policy = InputPolicy::kForkAtOpen;
  std::string refusal_reason;  // Set for kRefuse.
  ReferenceArguments reference_arguments = ReferenceArguments::kUnknown;
  // Files with a matching base name are logs. What a clone writes to them goes to its own log.
  std::vector<std::string> log_file_patterns;
  std::string stdout_advice;  // How to make the program write its output to standard output.
};

// The two names differ for a script, which runs in its interpreter.
struct ProcessNames {
  std::string command_name;  // As in /proc/PID/comm.
  std::string executable_name;
};

// Returns the built-in profile of the process, with `options` applied on top of it.
ProgramProfile SelectProgramProfile(const ProcessNames& names, const ShimOptions& options);

// Returns whether the base name of `path` matches one of profile.log_file_patterns.
bool IsLogFile(const ProgramProfile& profile, const std::string& path);

}  // namespace flockfork
