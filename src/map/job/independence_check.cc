#include "map/job/independence_check.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "genomics/profiles/argument_pattern.h"

namespace flockfork {

absl::Status MakeUnlistedCommandError(const proto::ProgramDescription& program) {
  if (!program.known_dependence().empty()) {
    return absl::FailedPreconditionError(program.known_dependence() +
                                         ", or pass --allow-split-dependence");
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "no profile vouches for `%s`, so its output may depend on where the input is cut; if it "
      "treats each read or pair by itself, pass --assume-independent, set "
      "FLOCKFORK_ASSUME_INDEPENDENT=1, or describe it with --profile",
      program.unlisted_command()));
}

std::vector<absl::string_view> ListHeaderLines(const std::string& text) {
  const bool is_fastq = text.starts_with('@');
  std::vector<absl::string_view> header_lines;
  size_t line_index = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const bool is_header = is_fastq ? line_index++ % 4 == 0 : absl::StartsWith(line, ">");
    if (is_header && !line.empty()) header_lines.push_back(line);
  }
  return header_lines;
}

absl::Status CheckRefusedHeaders(const proto::ProgramDescription& program, const InputTask& task) {
  if (program.refused_headers().empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const auto texts, DecodeTaskPayload(task.payload.JoinParts()));
  for (const std::string& text : texts) {
    for (const absl::string_view line : ListHeaderLines(text)) {
      const std::string header(line.substr(1));
      for (const auto& rule : program.refused_headers()) {
        if (!MatchesGlob(rule.glob(), header)) continue;
        return absl::FailedPreconditionError(absl::StrFormat(
            "the program's output depends on where the input is cut: the task for %s has the "
            "header \"%s\", and %s",
            DescribeRecords(task.lane_ranges), absl::CHexEscape(line), rule.reason()));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status FirstNameCheck::AddTask(const InputTask& task) {
  if (!first_name_.has_value()) first_name_ = task.first_read_name;
  for (const auto& rule : program_.first_name_rules()) {
    if (MatchesGlob(rule.glob(), task.first_read_name) == MatchesGlob(rule.glob(), *first_name_)) {
      continue;
    }
    return absl::FailedPreconditionError(absl::StrFormat(
        "the program's output depends on where the input is cut: the task for %s starts with the "
        "read %s, but the input with %s, and %s",
        DescribeRecords(task.lane_ranges), absl::CHexEscape(task.first_read_name),
        absl::CHexEscape(*first_name_), rule.reason()));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
