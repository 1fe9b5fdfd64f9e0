#include "map/job/independence_check.h"

#include <absl/strings/escaping.h>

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
