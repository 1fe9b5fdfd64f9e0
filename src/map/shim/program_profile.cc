#include "map/shim/program_profile.h"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>

namespace flockfork {
namespace {

bool MatchesPattern(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), FNM_EXTMATCH) == 0;
}

bool MatchesProcess(const std::string& pattern, const ProcessNames& names) {
  return MatchesPattern(pattern, names.command_name) ||
         MatchesPattern(pattern, names.executable_name);
}

// journal/map-fork-points.md has the system call traces behind these choices.
ProgramProfile GetBuiltInProfile(const ProcessNames& names) {
  if (MatchesProcess("bwa", names)) {
    return {.reference_arguments = ReferenceArguments::kFastaFiles, .stdout_advice = "remove -o"};
  }
  if (MatchesProcess("minimap2", names)) {
    return {.reference_arguments = ReferenceArguments::kFirstSequenceFile,
            .stdout_advice = "remove -o and --split-prefix"};
  }
  if (MatchesProcess("kraken2", names)) return {.input_policy = InputPolicy::kProvideEmptyFile};
  if (MatchesProcess("classify", names)) {
    return {.reference_arguments = ReferenceArguments::kNone,
            .stdout_advice = "remove --output, --report, --classified-out and --unclassified-out"};
  }
  if (MatchesProcess("bowtie2-align-*", names)) {
    return {.input_policy = InputPolicy::kForkAtRead,
            .reference_arguments = ReferenceArguments::kNone,
            .stdout_advice =
                "remove -S, --met-file, --un*, --al* and --bam; for --no-unal, run "
                "bowtie2-align-s --wrapper basic-0 in place of bowtie2"};
  }
  if (MatchesProcess("STAR*", names)) {
    return {.input_policy = InputPolicy::kForkAtRead,
            .reference_arguments = ReferenceArguments::kFastaFiles,
            .log_file_patterns = {"*Log.out", "*Log.*.out", "*SJ.out.tab", "SJ.start_gap.tsv"},
            .stdout_advice = "use --outStd SAM, without options that write further files"};
  }
  if (MatchesProcess("@(sh|dash|bash|zsh)", names)) {
    return {.input_policy = InputPolicy::kRefuse,
            .refusal_reason =
                "a shell redirects the input before the program has loaded its "
                "index; pass {} to the program as an argument"};
  }
  if (MatchesProcess("@(gzip|pigz|bzip2)", names)) {
    return {.input_policy = InputPolicy::kRefuse,
            .refusal_reason =
                "the command decompresses the input, but slices are plain text; "
                "remove zcat, --readFilesCommand or --gzip-compressed"};
  }
  return {};
}

}  // namespace

ProgramProfile SelectProgramProfile(const ProcessNames& names, const ShimOptions& options) {
  ProgramProfile profile = GetBuiltInProfile(names);
  std::ranges::copy(options.log_file_patterns, std::back_inserter(profile.log_file_patterns));
  if (profile.input_policy == InputPolicy::kProvideEmptyFile) return profile;
  if (!options.process_pattern.empty() && !MatchesProcess(options.process_pattern, names)) {
    profile.input_policy = InputPolicy::kProvideRealFile;
    profile.reference_arguments = ReferenceArguments::kUnknown;
  } else if (profile.input_policy != InputPolicy::kRefuse &&
             options.fork_point != ForkPoint::kAuto) {
    profile.input_policy = options.fork_point == ForkPoint::kOpen ? InputPolicy::kForkAtOpen
                                                                  : InputPolicy::kForkAtRead;
  }
  return profile;
}

bool IsLogFile(const ProgramProfile& profile, const std::string& path) {
  const std::string base_name = std::filesystem::path(path).filename();
  return std::ranges::any_of(profile.log_file_patterns, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), base_name.c_str(), /*flags=*/0) == 0;  // As in the daemon.
  });
}

}  // namespace flockfork
