#include "map/profiles/profile_evaluation.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "map/profiles/argument_pattern.h"
#include "map/profiles/named_files.h"

namespace flockfork {
namespace {

bool MatchesProcess(const std::string& pattern, const ProcessDescription& process) {
  return MatchesGlob(pattern, process.command_name) ||
         MatchesGlob(pattern, process.executable_name);
}

ProgramProfile FindProfile(const ProcessDescription& process, const ProfileOptions& options) {
  for (const ProgramProfile& profile : options.profiles) {
    if (MatchesProcess(profile.process_pattern, process)) return profile;
  }
  return {};
}

absl::Status CheckNamedReads(const ProgramProfile& profile, const ProcessDescription& process) {
  if (!profile.reference_operand_count.has_value()) return absl::OkStatus();
  const std::vector<std::string> operands =
      RemoveMatchingArguments(profile.options, process.arguments);
  const size_t reference_count = std::min(*profile.reference_operand_count, operands.size());
  // An unknown option may have values, so the position of the reference is unknown too.
  if (std::ranges::any_of(std::span(operands).first(reference_count), IsOption)) {
    return absl::OkStatus();
  }
  const std::span later_operands = std::span(operands).subspan(reference_count);
  for (const std::string& path : SplitArgumentLists(later_operands)) {
    if (DetectSequenceFormat(process.working_directory / path) != SequenceFormat::kNone) {
      return absl::InvalidArgumentError(DescribeNamedReads(path));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckRefusedOptions(const ProgramProfile& profile,
                                 std::span<const std::string> arguments) {
  for (; !arguments.empty(); arguments = arguments.subspan(1)) {
    for (const RefusedOption& option : profile.refused_options) {
      const size_t match_count = MatchLeadingArguments(option.pattern, arguments);
      if (match_count == 0) continue;
      return absl::InvalidArgumentError(absl::StrCat(
          absl::StrJoin(arguments.first(match_count), " "), " is not supported: ", option.reason));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ProcessPolicy> SelectProcessPolicy(const ProcessDescription& process,
                                                  const ProfileOptions& options) {
  const ProgramProfile profile = FindProfile(process, options);
  ProcessPolicy policy = profile.policy;
  std::ranges::copy(options.log_file_patterns, std::back_inserter(policy.log_file_patterns));
  if (policy.input_policy == InputPolicy::kProvideEmptyFile) return policy;
  if (!options.process_pattern.empty() && !MatchesProcess(options.process_pattern, process)) {
    policy.input_policy = InputPolicy::kProvideRealFile;
    return policy;
  }
  if (policy.input_policy != InputPolicy::kRefuse && options.fork_point != ForkPoint::kAuto) {
    policy.input_policy = options.fork_point == ForkPoint::kOpen ? InputPolicy::kForkAtOpen
                                                                 : InputPolicy::kForkAtRead;
  }
  if (std::ranges::any_of(process.arguments, ContainsInput)) {
    FF_RETURN_IF_ERROR(CheckNamedReads(profile, process));
    FF_RETURN_IF_ERROR(CheckRefusedOptions(profile, process.arguments));
  }
  return policy;
}

bool IsVouchedCommand(const ProcessDescription& process, const ProfileOptions& options) {
  const ProgramProfile profile = FindProfile(process, options);
  // A script can have any name.
  if (!MatchesGlob(profile.process_pattern, process.executable_name)) return false;
  const std::vector<std::string> operands =
      RemoveMatchingArguments(profile.options, process.arguments);
  return std::ranges::any_of(profile.vouched_commands, [&operands](const std::string& pattern) {
    return !operands.empty() && MatchLeadingArguments(pattern, operands) == operands.size();
  });
}

absl::Status CheckInputsAreUsedOnce(const ProcessDescription& process) {
  const std::vector<std::string> items = SplitArgumentLists(process.arguments);
  const int64_t first_count = std::ranges::count(items, "{1}");
  const int64_t second_count = std::ranges::count(items, "{2}");
  if (first_count <= 1 && second_count <= 1) return absl::OkStatus();
  const char* first_placeholder = second_count == 0 ? "{}" : "{1}";
  return absl::InvalidArgumentError(absl::StrFormat(
      "%s gets %s more than once, so each slice would be combined only with itself; write the "
      "file's path where the program needs all of it, or pass --allow-split-dependence",
      process.command_name, first_count > 1 ? first_placeholder : "{2}"));
}

}  // namespace flockfork
