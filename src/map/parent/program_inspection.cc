#include "map/parent/program_inspection.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "genomics/mergers/merge_plan.h"
#include "genomics/profiles/argument_pattern.h"
#include "genomics/profiles/named_files.h"
#include "genomics/reads/program_batches.h"
#include "protocol/map/substitute_errors.h"

namespace flockfork {
namespace {

absl::Status CheckSubstituteUse(const ProcessDescription& parent, const ExpandedCommand& command,
                                const proto::MergePlan& plan) {
  for (const ShimInput& input : command.inputs) {
    if (!input.is_substitute) continue;
    // As after ${1/_R1/_R2}, which finds nothing to replace.
    if (std::cmp_greater(std::ranges::count_if(SplitArgumentLists(parent.arguments),
                                               std::bind_front(MatchesGlob, "{[12]}")),
                         command.placeholder_count)) {
      return AddContext(MakeDerivedPathError(input.absolute_path),
                        parent.command_name +
                            " gets the input more often than the command names it; if that is "
                            "intended, write {} once for each use; otherwise");
    }
    std::string_view option;
    for (const std::string& argument : parent.arguments) {
      // A read group's ID, or one of its fields such as SM:NAME.
      const bool is_group_id =
          std::exchange(option, argument) == "--rg-id" || argument.starts_with("--rg-id=");
      // The substitute's directory is named proc.
      const bool names_directory =
          MatchesGlob(is_group_id ? "?(*=)proc" : "*@(ID|LB|PU|SM):proc?([!a-z]*)", argument) &&
          !MatchesGlob("*@(:|--rg-id?)proc*", command.original_text);
      if (names_directory && !command.is_resident) return MakeDerivedPathError(argument);
      const std::string pattern =
          absl::StrCat(is_group_id ? "*" : "*[A-Z][A-Z]:*", kSubstituteNamePrefix, "*");
      if (!command.is_resident && !absl::StrContains(argument, input.absolute_path) &&
          MatchesGlob(pattern, argument)) {
        return MakeDerivedPathError(argument);
      }
    }
    const std::filesystem::path substitute_path = input.absolute_path;
    for (const std::string& path : ListPlannedPaths(plan)) {
      if ((parent.working_directory / path)
              .native()
              .starts_with((substitute_path.parent_path() / "").native()) ||
          (!command.is_resident && absl::StrContains(path, kSubstituteNamePrefix))) {
        return MakeDerivedPathError(path);
      }
    }
  }
  return absl::OkStatus();
}

// With --fork-in, an input's path keeps its suffix. A wrapper that would decompress it gets a link.
void HideInputSuffixes(pid_t pid, const ExpandedCommand& command, const ProfileOptions& options,
                       const std::filesystem::path& link_directory,
                       std::vector<std::string>& replacement_arguments) {
  const ProcessDescription process = DescribeProcess(pid, /*inputs=*/{});
  for (size_t index = 0; index < command.inputs.size(); ++index) {
    const ShimInput& input = command.inputs[index];
    if (std::ranges::count(process.arguments, input.argument) == 0 ||
        !DecompressesInput(process, input.argument, options))
      continue;
    const std::filesystem::path link_path = link_directory / absl::StrCat("input", index + 1);
    std::error_code error;
    create_symlink(input.absolute_path, link_path, error);
    if (replacement_arguments.empty()) replacement_arguments = process.arguments;
    std::ranges::replace(replacement_arguments, input.argument, link_path.native());
  }
}

std::vector<std::string> ListOpenPaths(pid_t pid) {
  std::vector<std::string> paths;
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(absl::StrCat("/proc/", pid, "/fd"), error)) {
    paths.push_back(read_symlink(entry.path(), error));
  }
  return paths;
}

}  // namespace

absl::StatusOr<std::string> SelectEncodedPolicy(pid_t pid, bool opens_input,
                                                const ExpandedCommand& command,
                                                const ProfileOptions& options,
                                                MergePlanner& planner,
                                                const std::filesystem::path& link_directory) {
  const ProcessDescription process = DescribeProcess(pid, command.inputs);
  FF_ASSIGN_OR_RETURN(ProcessPolicy policy, SelectProcessPolicy(process, opens_input, options));
  if (policy.input_policy == InputPolicy::kProvideRealFile && !command.names_whole_inputs) {
    policy.input_policy = InputPolicy::kRefuse;
    policy.refusal_reason = absl::StrCat(
        process.command_name,
        " opens the input, but with lanes, a stream or a resident parent, only the process that "
        "--fork-in selects can read it");
  }
  if (policy.has_input && MayLeadToFork(process, options)) {
    FF_ASSIGN_OR_RETURN(policy.replacement_arguments,
                        planner.SelectReplacementArguments(pid, options));
    if (!options.process_pattern.empty()) {
      HideInputSuffixes(pid, command, options, link_directory, policy.replacement_arguments);
    }
    policy.merged_file_paths = ListMergedPaths(DescribeProcess(pid, /*inputs=*/{}));
  }
  return EncodePolicy(policy);
}

absl::StatusOr<proto::ProgramDescription> DescribeProgram(pid_t pid,
                                                          const ProcessDescription& parent,
                                                          const ExpandedCommand& command,
                                                          const ProfileOptions& options,
                                                          MergePlanner& planner) {
  FF_ASSIGN_OR_RETURN(const ProcessPolicy policy,
                      SelectProcessPolicy(parent, /*opens_input=*/true, options));
  FF_RETURN_IF_ERROR(CheckRefusedFiles(parent, ListOpenPaths(pid), options));
  proto::ProgramDescription program;
  FF_ASSIGN_OR_RETURN(*program.mutable_merge_plan(), planner.CreatePlan(pid));
  FF_RETURN_IF_ERROR(CheckSubstituteUse(parent, command, program.merge_plan()));
  program.set_is_in_container(parent.container_pid != 0);
  program.set_input_count(command.inputs.size());
  program.set_working_directory(parent.working_directory.native());
  program.set_batch_base_count(GetBatchBaseCount(parent.executable_name, parent.arguments));
  if (parent.executable_name == "minimap2") {
    program.set_second_pass_error(
        "the index has several parts, so minimap2's records would be in another order than in a "
        "plain run; build the index with a larger -I, or pass --allow-split-dependence");
  }
  program.set_is_nondeterministic(std::ranges::count(parent.arguments, "--non-deterministic") > 0 ||
                                  !DescribeKnownDependence(parent, options).empty());
  const auto add_rules = [&](RuleList rule_list, auto& messages) {
    for (const ConditionalRule& rule : ListActiveRules(rule_list, parent, options)) {
      proto::ProgramDescription::InputRule& message = *messages.Add();
      message.set_glob(rule.glob);
      message.set_reason(rule.reason);
    }
  };
  add_rules(&ProgramProfile::first_name_rules, *program.mutable_first_name_rules());
  add_rules(&ProgramProfile::refused_headers, *program.mutable_refused_headers());
  program.set_is_split_safe(IsSplitSafeCommand(parent, options));
  if (program.is_split_safe()) return program;
  const std::optional<std::string> repeated_input = DescribeRepeatedInput(parent);
  const auto causes = ListActiveRules(&ProgramProfile::split_check_causes, parent, options);
  program.set_suspected_cause(
      repeated_input.value_or(causes.empty() ? DescribeNamedFiles(parent) : causes[0].reason));
  program.set_has_repeated_input(repeated_input.has_value());
  program.set_known_dependence(DescribeKnownDependence(parent, options));
  program.set_may_reorder_lines(HasSplitSafeCommands(parent, options));
  for (const uint64_t number : ListUnknownNumbers(parent, options)) {
    program.add_possible_read_limits(number);
  }
  program.set_unlisted_command(DescribeUnlistedCommand(parent, options));
  return program;
}

}  // namespace flockfork
