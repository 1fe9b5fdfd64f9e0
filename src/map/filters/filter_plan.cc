#include "map/filters/filter_plan.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <iostream>

#include "base/text_file.h"
#include "map/executable_file.h"
#include "map/filters/shell_command.h"
#include "output/output_path.h"
#include "process/mounts.h"
#include "storage/credential_source.h"
#include "system/temporary_directories.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

// No profile vouches for a script, since it can have any name.
ProcessDescription DescribeProgram(const std::vector<std::string>& words) {
  ProcessDescription process{.command_name = fs::path(words[0]).filename(),
                             .arguments = {words.begin() + 1, words.end()}};
  const std::string path = FindExecutable(words[0].c_str(), /*searches_path=*/true);
  std::error_code error;
  if (std::ifstream(path).get() != '#')
    process.executable_name = fs::canonical(path, error).filename();
  return process;
}

// Adds the last value of an option of fastp, unless that is a device.
void AddFastpPath(const std::vector<std::string>& words, const std::string& format,
                  google::protobuf::RepeatedPtrField<std::string>& paths) {
  std::string path = "fastp." + format;
  const std::string long_option = "--" + format;
  for (size_t index = 1; index < words.size(); ++index) {
    if (words[index - 1] == long_option || words[index - 1] == long_option.substr(1, 2)) {
      path = words[index];
    } else if (words[index].starts_with(long_option + "=")) {
      path = words[index].substr(long_option.size() + 1);
    }
  }
  if (IsSystemPath(path)) return;
  std::error_code error;
  *paths.Add() =
      weakly_canonical(fs::absolute(ResolveOutputPath(path).value_or(path), error), error);
}

void PlanFastpReports(const std::vector<std::string>& words, proto::FilterPlan& plan) {
  AddFastpPath(words, "json", *plan.mutable_fastp_report_paths());
  const int discarded_count = plan.discarded_paths_size();
  AddFastpPath(words, "html", *plan.mutable_discarded_paths());
  if (plan.discarded_paths_size() > discarded_count) {
    std::cerr << "flockfork: only fastp's JSON report is merged, so "
              << plan.discarded_paths(discarded_count) << " will not be written\n";
  }
}

// fastp's duplication rate cannot be merged, and its table costs 1 GiB and 0.6 s in each task.
std::string DisableDuplicationRate(std::string text) {
  constexpr char kOption[] = "dont_eval_duplication";
  const ShellCommand command = ParseShellCommand(text);
  if (!command.is_plain_pipeline || absl::StrContains(text, kOption)) return text;
  for (size_t index = command.programs.size(); index-- > 0;) {
    const std::vector<std::string>& words = command.programs[index];
    if (DescribeProgram(words).executable_name != "fastp") continue;
    // Releases before 0.22 lack the option.
    const auto program =
        ReadTextFile(FindExecutable(words[0].c_str(), /*searches_path=*/true), SSIZE_MAX);
    if (!program.ok() || !absl::StrContains(*program, kOption)) continue;
    text.insert(command.name_end_offsets[index], absl::StrCat(" --", kOption));
  }
  return text;
}

// By default fastp writes only its reports, in which all reads of an empty output have passed.
absl::Status CheckFastpWritesReads(const std::string& text) {
  const ShellCommand command = ParseShellCommand(text);
  const auto selects_stdout = [](const std::string& word) {
    return word.ends_with("stdout") || word.ends_with("/fd/1");
  };
  for (const std::vector<std::string>& words : command.programs) {
    if (command.is_plain_pipeline && DescribeProgram(words).executable_name == "fastp" &&
        std::ranges::none_of(words, selects_stdout)) {
      return absl::InvalidArgumentError(
          "--input-filter would drop every read, because fastp writes none to its standard output; "
          "add --stdout");
    }
  }
  return absl::OkStatus();
}

proto::FilterPlan::Traits DescribeFilter(const std::string& text, const ProfileOptions& options,
                                         proto::FilterPlan& plan) {
  const ShellCommand command = ParseShellCommand(text);
  proto::FilterPlan::Traits traits;
  if (!command.is_plain_pipeline) traits.set_unlisted_command(text);
  traits.set_has_only_known_programs(command.is_plain_pipeline);
  for (const std::vector<std::string>& words : command.programs) {
    const ProcessDescription process = DescribeProgram(words);
    if (traits.unlisted_command().empty() && !IsSplitSafeCommand(process, options)) {
      traits.set_unlisted_command(DescribeUnlistedCommand(process, options));
    }
    if (traits.known_dependence().empty()) {
      traits.set_known_dependence(DescribeKnownDependence(process, options));
    }
    // Other subcommands of samtools sort.
    if (!HasSplitSafeCommands(process, options) ||
        (process.command_name == "samtools" && !IsSplitSafeCommand(process, options))) {
      traits.set_has_only_known_programs(false);
    }
    if (process.command_name == "fastp") PlanFastpReports(words, plan);
  }
  traits.set_is_split_safe(traits.unlisted_command().empty());
  return traits;
}

absl::StatusOr<proto::FilterSet> DescribeEnvironment() {
  proto::FilterSet filters;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::pair<std::string, std::string> entry =
        absl::StrSplit(*variable, absl::MaxSplits('=', 1));
    if (std::ranges::count(kCredentialVariables, entry.first) > 0) continue;
    filters.add_environment(*variable);
    if (entry.first != "PATH" && entry.first != "LD_LIBRARY_PATH") continue;
    for (const absl::string_view directory : absl::StrSplit(entry.second, ':', absl::SkipEmpty())) {
      std::error_code error;
      filters.add_search_directories(fs::weakly_canonical(std::string(directory), error));
    }
  }
  std::error_code error;
  filters.set_working_directory(fs::current_path(error));
  if (error) return absl::ErrnoToStatus(error.value(), "a filter needs a working directory");
  filters.set_umask(umask(S_IRWXG | S_IRWXO));
  umask(filters.umask());
  for (const std::string& path : ListTemporaryDirectories())
    filters.add_temporary_directories(path);
  return filters;
}

}  // namespace

absl::StatusOr<proto::FilterPlan> PlanFilters(const std::string& job_id,
                                              const std::string& input_command,
                                              const std::string& output_command,
                                              const ProfileOptions& profile_options) {
  proto::FilterPlan plan;
  if (input_command.empty() && output_command.empty()) return plan;
  const ProfileOptions options = SelectFilterProfiles(profile_options);
  if (!input_command.empty()) {
    FF_RETURN_IF_ERROR(CheckFastpWritesReads(input_command));
    *plan.mutable_input_filter() = DescribeFilter(input_command, options, plan);
  }
  if (!output_command.empty()) {
    *plan.mutable_output_filter() = DescribeFilter(output_command, options, plan);
  }
  FF_ASSIGN_OR_RETURN(proto::FilterSet filters, DescribeEnvironment());
  filters.set_job_id(job_id);
  filters.set_input_command(plan.input_filter().known_dependence().empty()
                                ? DisableDuplicationRate(input_command)
                                : input_command);
  filters.set_output_command(output_command);
  plan.set_filter_set(filters.SerializeAsString());
  return plan;
}

std::vector<JobFilter> ListUnvouchedFilters(const proto::FilterPlan& plan) {
  std::vector<JobFilter> filters;
  if (plan.has_input_filter()) filters.push_back({"--input-filter", false, plan.input_filter()});
  if (plan.has_output_filter()) filters.push_back({"--output-filter", true, plan.output_filter()});
  std::erase_if(filters, [](const JobFilter& filter) { return filter.traits.is_split_safe(); });
  return filters;
}

proto::ProgramDescription AddFilterFiles(const proto::FilterPlan& plan,
                                         proto::ProgramDescription program) {
  for (const std::string& path : plan.fastp_report_paths()) {
    proto::MergePlan::File& file = *program.mutable_merge_plan()->add_files();
    file.set_path(path);
    file.set_format(proto::MergePlan::File::FASTP_REPORT);
  }
  return program;
}

proto::TaskFilters SelectTaskFilters(const proto::FilterPlan& plan,
                                     const proto::ProgramDescription& program) {
  proto::TaskFilters filters;
  *filters.mutable_plan() = plan;
  filters.set_uses_submitter_files(program.is_resident() || program.is_in_container());
  filters.set_filters_input(plan.has_input_filter());
  filters.set_filters_output(plan.has_output_filter());
  return filters;
}

}  // namespace flockfork
