#include "genomics/profiles/profile_evaluation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "base/text_file.h"
#include "genomics/profiles/argument_pattern.h"
#include "genomics/profiles/named_files.h"

namespace flockfork {
namespace {

bool MatchesProcess(const std::string& pattern, const ProcessDescription& process) {
  constexpr size_t kMaxCommandNameBytes = 15;
  const std::string& script_name = process.env_script_name;
  if (!script_name.empty() && (MatchesGlob(pattern, script_name) ||
                               MatchesGlob(pattern, script_name.substr(0, kMaxCommandNameBytes)))) {
    return true;
  }
  return MatchesGlob(pattern, process.command_name) ||
         MatchesGlob(pattern, process.executable_name);
}

// An aligner's wildcard is for its builds, such as STAR-avx2, and not for a script STAR_align.sh.
bool MatchesProfile(const ProgramProfile& profile, const ProcessDescription& process) {
  if (!MatchesProcess(profile.process_pattern, process)) return false;
  return profile.split_safe_commands.empty() ||
         MatchesProcess(absl::StrReplaceAll(profile.process_pattern, {{"*", ""}}), process) ||
         !IsScript(process);
}

ProgramProfile FindProfile(const ProcessDescription& process, const ProfileOptions& options) {
  for (const ProgramProfile& profile : options.profiles) {
    if (MatchesProfile(profile, process)) return profile;
  }
  return {};
}

ProgramProfile FindProfileOfPath(const std::filesystem::path& path, const ProfileOptions& options) {
  // With its path as the first argument, a script is described like its interpreter.
  return FindProfile(
      {.command_name = path.filename(), .executable_name = path.filename(), .arguments = {path}},
      options);
}

absl::Status CheckNamedReads(const ProgramProfile& profile, const ProcessDescription& process) {
  if (!profile.reference_operand_count.has_value() || IsScript(process)) return absl::OkStatus();
  const std::vector<std::string> operands =
      RemoveMatchingArguments(profile.options, process.arguments);
  const size_t reference_count = std::min(*profile.reference_operand_count, operands.size());
  // An unknown option may have values, so the position of the reference is unknown too.
  if (std::ranges::any_of(std::span(operands).first(reference_count), IsOption)) {
    return absl::OkStatus();
  }
  const std::span later_operands = std::span(operands).subspan(reference_count);
  for (const std::string& path : SplitArgumentLists(later_operands)) {
    if (DetectSequenceFormat(process.LocateFile(path)) != SequenceFormat::kNone) {
      return absl::InvalidArgumentError(DescribeNamedReads(path));
    }
  }
  return absl::OkStatus();
}

// Returns the first run of `arguments` that matches `pattern`, or an empty string.
std::string FindArguments(const std::string& pattern, std::span<const std::string> arguments) {
  for (; !arguments.empty(); arguments = arguments.subspan(1)) {
    const size_t match_count = MatchLeadingArguments(pattern, arguments);
    if (match_count > 0) return absl::StrJoin(arguments.first(match_count), " ");
  }
  return "";
}

// Returns the arguments with --NAME=VALUE as two, followed by the options of the parameter files.
std::vector<std::string> ExpandArguments(const ProgramProfile& profile,
                                         const ProcessDescription& process) {
  std::vector<std::string> arguments;
  for (const std::string& argument : process.arguments) {
    const size_t end = argument.starts_with("--") ? argument.find('=') : std::string::npos;
    arguments.push_back(argument.substr(0, end));
    if (end != std::string::npos) arguments.push_back(argument.substr(end + 1));
  }
  std::vector<std::string> expanded_arguments = arguments;
  bool is_parameter_file = false;
  for (const std::string& argument : arguments) {
    if (IsOption(argument)) is_parameter_file = argument == profile.parameter_file_option;
    std::error_code error;
    if (!is_parameter_file || !is_regular_file(process.LocateFile(argument), error)) continue;
    for (const absl::string_view line :
         absl::StrSplit(ReadTextFile(process.LocateFile(argument)).value_or(""), '\n')) {
      std::vector<std::string> words =
          absl::StrSplit(line, absl::ByAnyChar(" \t\r\""), absl::SkipEmpty());
      // The command line overrides the files.
      if (words.empty() || std::ranges::count(arguments, words[0].insert(0, "--")) > 0) continue;
      std::ranges::move(words, std::back_inserter(expanded_arguments));
    }
  }
  return expanded_arguments;
}

// Like FindArguments, for every way of giving an option to `process`.
std::string FindOption(const std::string& pattern, const ProgramProfile& profile,
                       const ProcessDescription& process) {
  const std::string text = FindArguments(pattern, process.arguments);
  return text.empty() ? FindArguments(pattern, ExpandArguments(profile, process)) : text;
}

absl::Status CheckRefusedOptions(const ProgramProfile& profile, const ProcessDescription& process) {
  for (const RefusedOption& option : profile.refused_options) {
    const std::string text = FindOption(option.pattern, profile, process);
    if (text.empty()) continue;
    return absl::InvalidArgumentError(absl::StrCat(text, " is not supported: ", option.reason));
  }
  return absl::OkStatus();
}

bool IsIdentifierCharacter(char character) {
  return absl::ascii_isalnum(character) || character == '_';
}

// Appends the integers that the script at `path` compares a value with, as in `NR <= 40000`.
void AppendComparedNumbers(const std::filesystem::path& path, std::vector<uint64_t>& numbers) {
  constexpr size_t kMaxScriptBytes = 256 << 10;
  std::error_code error;
  if (!is_regular_file(path, error) || file_size(path, error) > kMaxScriptBytes) return;
  const std::string text = ReadTextFile(path).value_or("");
  if (!text.starts_with("#!") && !MatchesGlob("*.@(awk|lua|pl|py|R|rb)", path)) return;
  for (size_t index = 1; index < text.size(); ++index) {
    if (!absl::StrContains("<>", text[index]) && text.compare(index - 1, 2, "==") != 0) continue;
    const size_t start_index = std::min(text.find_first_not_of("= ", index + 1), text.size());
    uint64_t number = 0;
    std::from_chars(text.data() + start_index, text.data() + text.size(), number);
    if (number > 0) numbers.push_back(number);
  }
}

}  // namespace

std::vector<std::string> RemoveDecompressionOptions(std::vector<std::string> command,
                                                    const ProfileOptions& options) {
  // A launcher such as env or nice can precede the program.
  for (size_t count = 1; count < command.size(); ++count) {
    const std::vector<std::string> arguments = RemoveMatchingArguments(
        FindProfileOfPath(command[count - 1], options).decompression_options,
        std::span(command).subspan(count));
    command.resize(count);
    std::ranges::copy(arguments, std::back_inserter(command));
  }
  return command;
}

bool IsKnownProgram(const std::string& path, const ProfileOptions& options) {
  const ProgramProfile profile = FindProfileOfPath(path, options);
  return !profile.split_safe_commands.empty() || !profile.child_process_names.empty();
}

bool MaySelectDecoderBySuffix(std::span<const std::string> command, const std::string& path,
                              const ProfileOptions& options) {
  // With --fork-in, the other processes read the stored file through this path.
  if (!options.process_pattern.empty()) return false;
  const std::string name = absl::AsciiStrToLower(path);
  if (!MatchesGlob("*.@(gz|gzip|bgz|bgzf)", name)) {
    return MatchesGlob("*.@(bz2|xz|zst|zstd|bam|ubam)", name);
  }
  // The program precedes its options, also in the text of `sh -c`. Later words can be data paths.
  const std::string text = absl::StrJoin(command, " ");
  for (const absl::string_view part : absl::StrSplit(text, absl::ByAnyChar(" \t\n;"))) {
    const std::string word(part);
    if (ContainsInput(word) || word == "{}" || (IsOption(word) && word != "-c")) break;
    if (FindProfileOfPath(word, options).ignores_gzip_suffix) return false;
  }
  return true;
}

absl::StatusOr<ProcessPolicy> SelectProcessPolicy(const ProcessDescription& process,
                                                  bool opens_input, const ProfileOptions& options) {
  const ProgramProfile profile = FindProfile(process, options);
  ProcessPolicy policy = profile.policy;
  std::ranges::copy(options.log_file_patterns, std::back_inserter(policy.log_file_patterns));
  policy.has_input = opens_input || std::ranges::any_of(process.arguments, ContainsInput);
  if (policy.input_policy == InputPolicy::kProvideEmptyFile && MayLeadToFork(process, options))
    return policy;
  if (!options.process_pattern.empty() && !MatchesProcess(options.process_pattern, process)) {
    policy.input_policy = InputPolicy::kProvideRealFile;
    return policy;
  }
  if (policy.input_policy != InputPolicy::kRefuse && options.fork_point != ForkPoint::kAuto) {
    policy.input_policy = options.fork_point == ForkPoint::kOpen ? InputPolicy::kForkAtOpen
                                                                 : InputPolicy::kForkAtRead;
  }
  if (policy.has_input) {
    FF_RETURN_IF_ERROR(CheckNamedReads(profile, process));
    FF_RETURN_IF_ERROR(CheckRefusedOptions(profile, process));
    policy.is_split_safe =
        policy.input_policy != InputPolicy::kRefuse && IsSplitSafeCommand(process, options);
  }
  policy.has_wrapper_pipe = std::ranges::count(process.arguments, "--passthrough") > 0;
  return policy;
}

bool MayLeadToFork(const ProcessDescription& process, const ProfileOptions& options) {
  const std::string& pattern = options.process_pattern;
  if (pattern.empty() || MatchesProcess(pattern, process)) return true;
  const ProgramProfile profile = FindProfile(process, options);
  if (profile.child_process_names.empty())
    return profile.policy.input_policy == InputPolicy::kProvideEmptyFile;
  return std::ranges::any_of(profile.child_process_names, std::bind_front(MatchesGlob, pattern));
}

bool DecompressesInput(const ProcessDescription& process, const std::string& path,
                       const ProfileOptions& options) {
  const ProgramProfile profile = FindProfile(process, options);
  return !profile.child_process_names.empty() &&
         profile.policy.input_policy != InputPolicy::kProvideEmptyFile &&
         (path.ends_with(".gz") ? !profile.ignores_gzip_suffix : path.ends_with(".bz2"));
}

bool HasSplitSafeCommands(const ProcessDescription& process, const ProfileOptions& options) {
  const ProgramProfile profile = FindProfile(process, options);
  // A script can have any name.
  return !profile.split_safe_commands.empty() &&
         MatchesGlob(profile.process_pattern, process.executable_name) && !IsScript(process);
}

bool IsSplitSafeCommand(const ProcessDescription& process, const ProfileOptions& options) {
  if (!HasSplitSafeCommands(process, options)) return false;
  const ProgramProfile profile = FindProfile(process, options);
  for (const std::string& pattern : profile.required_options) {
    if (FindArguments(pattern, process.arguments).empty()) return false;
  }
  const std::vector<std::string> operands =
      RemoveMatchingArguments(profile.options, process.arguments);
  return std::ranges::any_of(profile.split_safe_commands, [&operands](const std::string& pattern) {
    return !operands.empty() && MatchLeadingArguments(pattern, operands) == operands.size();
  });
}

std::optional<std::string> DescribeRepeatedInput(const ProcessDescription& process) {
  const std::vector<std::string> items = SplitArgumentLists(process.arguments);
  const int64_t first_count = std::ranges::count(items, "{1}");
  const int64_t second_count = std::ranges::count(items, "{2}");
  if (first_count <= 1 && second_count <= 1) return std::nullopt;
  const char* first_placeholder = second_count == 0 ? "{}" : "{1}";
  return absl::StrFormat(
      "%s gets %s more than once, so each task would be combined only with itself; write the "
      "file's path where the program needs all of it",
      process.command_name, first_count > 1 ? first_placeholder : "{2}");
}

std::string DescribeKnownDependence(const ProcessDescription& process,
                                    const ProfileOptions& options) {
  const ProgramProfile profile = FindProfile(process, options);
  for (const std::string& pattern : profile.read_limit_options) {
    if (std::string text = FindOption(pattern, profile, process); !text.empty()) {
      return absl::StrFormat(
          "`%s` limits the number of reads, and would apply to each task; select the reads before "
          "flockfork map",
          text);
    }
  }
  for (const std::string& pattern : profile.dependent_options) {
    if (std::string text = FindOption(pattern, profile, process); !text.empty()) {
      return absl::StrFormat("with `%s`, the output depends on where the input is cut; remove it",
                             text);
    }
  }
  for (const std::string& pattern : profile.required_options) {
    if (FindArguments(pattern, process.arguments).empty()) {
      return absl::StrFormat(
          "the output of %s depends on where the input is cut; add an option that matches `%s`",
          process.command_name, pattern);
    }
  }
  return "";
}

std::string DescribeUnlistedCommand(const ProcessDescription& process,
                                    const ProfileOptions& options) {
  if (!HasSplitSafeCommands(process, options)) return process.command_name;
  const std::vector<std::string> arguments =
      RemoveMatchingArguments(FindProfile(process, options).options, process.arguments);
  return absl::StrCat(process.command_name, " ", absl::StrJoin(arguments, " "));
}

absl::Status CheckRefusedFiles(const ProcessDescription& process,
                               std::span<const std::string> open_paths,
                               const ProfileOptions& options) {
  const ProgramProfile profile = FindProfile(process, options);
  for (const ConditionalRule& rule : profile.refused_files) {
    if (!FindOption(rule.exempting_option, profile, process).empty()) continue;
    const auto path = std::ranges::find_if(open_paths, std::bind_front(MatchesGlob, rule.glob));
    if (path == open_paths.end()) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("%s has opened %s: %s", process.command_name, *path, rule.reason));
  }
  return absl::OkStatus();
}

std::vector<ConditionalRule> ListActiveRules(RuleList rule_list, const ProcessDescription& process,
                                             const ProfileOptions& options) {
  const ProgramProfile profile = FindProfile(process, options);
  std::vector<ConditionalRule> rules = profile.*rule_list;
  std::erase_if(rules, [&](const ConditionalRule& rule) {
    return !FindOption(rule.exempting_option, profile, process).empty();
  });
  return rules;
}

std::vector<uint64_t> ListUnknownNumbers(const ProcessDescription& process,
                                         const ProfileOptions& options) {
  const ProgramProfile profile = FindProfile(process, options);
  std::vector<uint64_t> numbers;
  for (const std::string& argument : RemoveMatchingArguments(profile.options, process.arguments)) {
    if (std::error_code error; exists(process.LocateFile(argument), error)) {
      AppendComparedNumbers(process.LocateFile(argument), numbers);
      continue;
    }
    for (size_t index = 0; index < argument.size(); ++index) {
      if (index > 0 && IsIdentifierCharacter(argument[index - 1]) &&
          !(index == 2 && IsOption(argument))) {
        continue;  // Inside a number or a name such as SRR1234, but not after the -n of -n1234.
      }
      uint64_t number = 0;
      std::from_chars(argument.data() + index, argument.data() + argument.size(), number);
      if (number > 0) numbers.push_back(number);
    }
  }
  return numbers;
}

}  // namespace flockfork
