// Applies the profiles and the user's options to the processes of a command.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "genomics/profiles/process_description.h"
#include "genomics/profiles/program_profile.h"

namespace flockfork {

enum class ForkPoint {
  kAuto,  // Chosen by the profile.
  kOpen,  // The first open of an input.
  kRead,  // The first read of an input.
};

struct ProfileOptions {
  std::vector<ProgramProfile> profiles = GetBuiltInProfiles();  // The first match applies.
  ForkPoint fork_point = ForkPoint::kAuto;
  std::string process_pattern;  // If not empty, only a process with a matching name can fork.
  std::vector<std::string> log_file_patterns;
};

// Returns `command` without the decompression_options of the programs that its arguments name.
std::vector<std::string> RemoveDecompressionOptions(std::vector<std::string> command,
                                                    const ProfileOptions& options);

// Returns whether a profile describes the commands of the executable file `path`, or the programs
// that it wraps.
bool IsKnownProgram(const std::string& path, const ProfileOptions& options);

// Returns whether `command` might select a decoder by the suffix of the input's `path`.
bool MaySelectDecoderBySuffix(std::span<const std::string> command, const std::string& path,
                              const ProfileOptions& options);

// Fails if `process` has an input as an argument or `opens_input`, and its profile knows that its
// arguments cannot work on parts of the input.
absl::StatusOr<ProcessPolicy> SelectProcessPolicy(const ProcessDescription& process,
                                                  bool opens_input, const ProfileOptions& options);

// Returns whether --fork-in permits `process` or a program that it starts as a wrapper.
bool MayLeadToFork(const ProcessDescription& process, const ProfileOptions& options);

// Returns whether `process` is an aligner's wrapper that would pipe the input `path` through a
// decompressor.
bool DecompressesInput(const ProcessDescription& process, const std::string& path,
                       const ProfileOptions& options);

// Returns whether a profile vouches for any command of the executable of `process`.
bool HasSplitSafeCommands(const ProcessDescription& process, const ProfileOptions& options);

// Returns whether a profile vouches for the executable and for every argument of `process`.
bool IsSplitSafeCommand(const ProcessDescription& process, const ProfileOptions& options);

// Returns the cause and the remedy of a failed split check if `process` gets one input twice.
std::optional<std::string> DescribeRepeatedInput(const ProcessDescription& process);

// Returns the cause and the remedy if `process` has one of its profile's read_limit_options or
// dependent_options, or lacks one of its required_options. Otherwise returns an empty string.
std::string DescribeKnownDependence(const ProcessDescription& process,
                                    const ProfileOptions& options);

// Returns the name of `process` and, if its profile vouches for any command, the arguments that are
// not among that profile's options.
std::string DescribeUnlistedCommand(const ProcessDescription& process,
                                    const ProfileOptions& options);

// Fails if one of the `open_paths` at the fork point is among the profile's refused_files.
absl::Status CheckRefusedFiles(const ProcessDescription& process,
                               std::span<const std::string> open_paths,
                               const ProfileOptions& options);

using RuleList = std::vector<ConditionalRule> ProgramProfile::*;

// Returns the rules in the profile's `rule_list` from which no option of `process` exempts it.
std::vector<ConditionalRule> ListActiveRules(RuleList rule_list, const ProcessDescription& process,
                                             const ProfileOptions& options);

// Returns the integers in those arguments of `process` that are neither paths nor options that its
// profile lists. That includes the text of an inline script, and the comparisons of a script file.
std::vector<uint64_t> ListUnknownNumbers(const ProcessDescription& process,
                                         const ProfileOptions& options);

}  // namespace flockfork
