#include "map/parent/command_template.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "genomics/alignments/bam_lane.h"
#include "genomics/lanes/lane_paths.h"
#include "genomics/profiles/argument_pattern.h"
#include "map/executable_file.h"
#include "protocol/map/substitute_path.h"

namespace flockfork {
namespace {

bool IsInertInShell(const std::string& path) {
  return std::ranges::all_of(path, [](char byte) {
    return absl::ascii_isalnum(byte) || !isascii(byte) || absl::StrContains("_-+./:,=@%", byte);
  });
}

std::string GetSubstitutePath(const std::string& path, size_t input_index) {
  const bool is_fasta = MatchesGlob("*.@(fa|fna|faa|fasta)?(.+([a-z0-9]))", path);
  return absl::StrCat(kSubstituteDirectory, "/", kSubstituteNamePrefix, "_", input_index + 1,
                      is_fasta ? ".fasta" : ".fastq");
}

absl::StatusOr<std::string> SelectInputPath(const std::string& input_value, size_t input_index) {
  std::string path = SplitLanePaths(input_value).front();
  if (IsUrl(path)) return GetSubstitutePath(RedactUrl(path), input_index);
  struct stat status {};
  if (path != "-" && stat(path.c_str(), &status) != 0) {
    return MakeErrnoError("cannot open input %s", path);
  }
  // The program does not inherit the command's standard input.
  const bool is_descriptor =
      path == "/dev/stdin" || path.starts_with("/dev/fd/") || path.starts_with("/proc/self/");
  return S_ISREG(status.st_mode) && !is_descriptor ? path : GetSubstitutePath(path, input_index);
}

// A script can skip an input for which `test -s` is false.
int64_t SelectReportedSize(const std::string& input_value) {
  constexpr int64_t kStreamSizeBytes = 1 << 20;
  const std::string path = SplitLanePaths(input_value).front();
  struct stat status {};
  const bool has_size = path != "-" && stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode);
  return has_size ? status.st_size : kStreamSizeBytes;
}

absl::StatusOr<ShimInput> DescribeInput(const std::string& path,
                                        const std::vector<std::string>& arguments) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return MakeErrnoError("cannot open input %s", path);
  std::error_code error;
  ShimInput input{.argument = path.starts_with('-') ? "./" + path : path,
                  .absolute_path = std::filesystem::absolute(path).lexically_normal(),
                  .inode = status.st_ino,
                  .size_bytes = status.st_size,
                  .modify_time_seconds = status.st_mtim.tv_sec,
                  .canonical_path = std::filesystem::canonical(path, error)};
  // An all-versus-all comparison names the reads as its reference too, and that must stay whole.
  const std::string file_name = std::filesystem::path(path).filename();
  input.is_matched_by_spelling = std::ranges::any_of(arguments, [&](const std::string& argument) {
    return std::filesystem::equivalent(argument, path, error) ||
           absl::StrContains(argument, file_name);
  });
  while (std::ranges::any_of(arguments, [&input](const std::string& argument) {
    return absl::StrContains(argument, input.argument);
  })) {
    input.argument.insert(0, input.argument.starts_with('/') ? "/." : "./");
  }
  return input;
}

absl::Status CheckPlaceholderUse(const std::vector<std::string>& arguments,
                                 const std::vector<std::string>& placeholders,
                                 const std::string& input_value, const std::string& path) {
  bool is_used = false;
  for (const std::string& argument : arguments) {
    for (const std::string& placeholder : placeholders) {
      if (!absl::StrContains(argument, placeholder)) continue;
      is_used = true;
      if (argument != placeholder && !IsInertInShell(path)) {
        return absl::InvalidArgumentError(absl::StrFormat(
            "the path \"%s\" has special characters, so %s must be an argument of its own; for a "
            "script, use: sh -c 'PROGRAM \"$1\"' sh %s",
            path, placeholder, placeholder));
      }
    }
  }
  if (is_used) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("the command does not use input %s; write %s where its path belongs",
                      RedactUrl(SplitLanePaths(input_value).front()), placeholders[0]));
}

}  // namespace

absl::StatusOr<ExpandedCommand> ExpandCommand(const std::vector<std::string>& arguments,
                                              const std::vector<std::string>& input_values,
                                              const ProfileOptions& options) {
  const bool is_paired = input_values.size() > 1;
  if (std::ranges::find(arguments, is_paired ? "{}" : "{2}") != arguments.end()) {
    return absl::InvalidArgumentError(is_paired ? "with two inputs, write {1} and {2} instead of {}"
                                                : "the command has {2}, but there is one --input");
  }
  ExpandedCommand command;
  command.original_text = absl::StrJoin(arguments, " ") + " " + absl::StrJoin(input_values, " ");
  std::vector<std::pair<std::string, std::string>> replacements;
  std::vector<std::string> input_paths;
  for (const std::string& input_value : input_values) {
    FF_ASSIGN_OR_RETURN(std::string path, SelectInputPath(input_value, input_paths.size()));
    input_paths.push_back(path);
    // The shim tells the mates apart by their files, but one BAM file can have both.
    std::error_code error;  // A substitute does not exist.
    const bool repeats_first_input =
        input_paths.size() == 2 && std::filesystem::equivalent(input_paths[0], path, error);
    if (repeats_first_input && !IsBamFile(path)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "both inputs are the file %s; give an interleaved file once", input_paths[0]));
    }
    // A script could pass the first of several lanes to a helper without the shim.
    const bool hides_lanes =
        path != input_value &&
        !IsKnownProgram(FindExecutable(arguments.at(0).c_str(), /*searches_path=*/true), options);
    if (repeats_first_input || hides_lanes || MaySelectDecoderBySuffix(arguments, path, options)) {
      path = GetSubstitutePath(path, command.inputs.size());
    }
    command.names_whole_inputs &= path == input_value;
    std::vector<std::string> placeholders = {absl::StrCat("{", command.inputs.size() + 1, "}")};
    if (!is_paired) placeholders.insert(placeholders.begin(), "{}");
    FF_RETURN_IF_ERROR(CheckPlaceholderUse(arguments, placeholders, input_value, path));
    ShimInput input{.argument = path,
                    .absolute_path = path,
                    .is_substitute = true,
                    .inode = command.inputs.size() + 1,
                    .size_bytes = SelectReportedSize(input_value),
                    .canonical_path = path};
    if (path != GetSubstitutePath(path, command.inputs.size())) {
      FF_ASSIGN_OR_RETURN(input, DescribeInput(path, arguments));
    }
    for (const std::string& placeholder : placeholders) {
      replacements.emplace_back(placeholder, input.argument);
    }
    command.inputs.push_back(std::move(input));
  }
  command.arguments = RemoveDecompressionOptions(arguments, options);
  for (std::string& argument : command.arguments) {
    command.placeholder_count += absl::StrReplaceAll(replacements, &argument);
  }
  return command;
}

absl::StatusOr<ExpandedCommand> ExpandResidentCommand(const std::vector<std::string>& arguments,
                                                      const ProfileOptions& options) {
  const auto has_placeholder = [&arguments](const char* placeholder) {
    return std::ranges::any_of(arguments, [placeholder](const std::string& argument) {
      return absl::StrContains(argument, placeholder);
    });
  };
  if (!has_placeholder("{}") && !has_placeholder("{1}")) {
    return absl::InvalidArgumentError(
        "the command does not use the input; write {} where its path belongs, or {1} and {2}");
  }
  FF_ASSIGN_OR_RETURN(
      ExpandedCommand command,
      ExpandCommand(arguments, std::vector<std::string>(has_placeholder("{2}") ? 2 : 1, "-"),
                    options));
  command.is_resident = true;
  return command;
}

}  // namespace flockfork
