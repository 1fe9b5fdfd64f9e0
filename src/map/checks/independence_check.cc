#include "map/checks/independence_check.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "base/glob.h"
#include "base/url_redaction.h"
#include "genomics/reads/record_summary.h"

namespace flockfork {
namespace {

absl::StatusOr<std::string> ReadFirstName(const TaskCutter& cutter, const InputTask& task) {
  FF_ASSIGN_OR_RETURN(const std::string text, cutter.ReadText(task, /*input_index=*/0));
  StringSource source(text);
  RecordParser parser("task", source, {.is_file_start = false});
  FF_ASSIGN_OR_RETURN(const bool has_record, parser.FindRecord());
  return std::string(has_record ? parser.GetTemplateName() : "");
}

}  // namespace

absl::Status MakeUnlistedCommandError(const proto::ProgramDescription& program) {
  if (!program.known_dependence().empty()) {
    return absl::FailedPreconditionError(program.known_dependence() +
                                         ", or pass --allow-split-dependence");
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "no profile vouches for `%s`, so its output may depend on where the input is cut; if it "
      "treats each read or pair by itself, pass --assume-independent, set "
      "FLOCKFORK_ASSUME_INDEPENDENT=1, or describe it with --profile",
      RedactUrl(program.unlisted_command())));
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

void HeaderCheck::AddGlobs(CutOptions& options) const {
  for (const auto& rule : program_.first_name_rules()) options.name_globs.push_back(rule.glob());
  for (const auto& rule : program_.refused_headers()) options.header_globs.push_back(rule.glob());
}

absl::Status HeaderCheck::AddTask(const TaskCutter& cutter, const InputTask& task) {
  if (!first_task_.has_value()) {
    first_task_ = task;
  } else if (task.first_name_matches != first_task_->first_name_matches ||
             program_.first_name_rules_size() > kMaxNameGlobCount) {
    FF_RETURN_IF_ERROR(CheckFirstName(cutter, task));
  }
  return task.has_matching_header ? CheckRefusedHeaders(cutter, task) : absl::OkStatus();
}

absl::Status HeaderCheck::CheckRefusedHeaders(const TaskCutter& cutter,
                                              const InputTask& task) const {
  for (size_t input_index = 0; input_index < cutter.GetInputCount(); ++input_index) {
    FF_ASSIGN_OR_RETURN(const std::string text, cutter.ReadText(task, input_index));
    for (const absl::string_view line : ListHeaderLines(text)) {
      const std::string header(line.substr(1));
      for (const auto& rule : program_.refused_headers()) {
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

absl::Status HeaderCheck::CheckFirstName(const TaskCutter& cutter, const InputTask& task) const {
  FF_ASSIGN_OR_RETURN(const std::string name, ReadFirstName(cutter, task));
  FF_ASSIGN_OR_RETURN(const std::string input_name, ReadFirstName(cutter, *first_task_));
  for (const auto& rule : program_.first_name_rules()) {
    if (MatchesGlob(rule.glob(), name) == MatchesGlob(rule.glob(), input_name)) {
      continue;
    }
    return absl::FailedPreconditionError(absl::StrFormat(
        "the program's output depends on where the input is cut: the task for %s starts with the "
        "read %s, but the input with %s, and %s",
        DescribeRecords(task.lane_ranges), absl::CHexEscape(name), absl::CHexEscape(input_name),
        rule.reason()));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
