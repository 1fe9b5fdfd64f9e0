#include "map/checks/split_check.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <numeric>

#include "map/checks/output_comparison.h"

namespace flockfork {
namespace {

constexpr size_t kMaxExcerptBytes = 160;
constexpr size_t kLargeSampleFactor = 32;
constexpr size_t kOrderRunCount = 4;  // Threads can repeat an order by chance.
// The line count of 100,000 FASTQ records, which a large sample exceeds with its duplicates.
constexpr uint64_t kMaxTestableLimit = 400'000;

struct MergedOutputs {
  std::string whole;
  std::string split;
  std::string first_part;
  std::string second_task;
  bool has_files = false;  // Collected files are output too, although they are not compared.

  // Returns whether the records of the second part have changed the output.
  bool IsInformative(const OutputComparator& comparator) const {
    return has_files || !comparator.HaveEqualOrder(whole, first_part);
  }
};

InputTexts ConcatenateTexts(InputTexts texts, const InputTexts& later_texts) {
  for (size_t index = 0; index < texts.size(); ++index) texts[index] += later_texts[index];
  return texts;
}

absl::StatusOr<MergedOutputs> RunWholeAndSplit(const CheckedProgram& program,
                                               std::span<const InputTexts> parts,
                                               size_t first_part_task_count) {
  std::vector<InputTexts> runs = {
      std::accumulate(parts.begin() + 1, parts.end(), parts[0], ConcatenateTexts)};
  runs.insert(runs.end(), parts.begin(), parts.end());
  FF_ASSIGN_OR_RETURN(const std::vector<SampleOutput> outputs, program.run_samples(runs));
  MergedOutputs merged_outputs;
  FF_ASSIGN_OR_RETURN(merged_outputs.whole, program.merge_outputs(std::span(outputs).first(1)));
  FF_ASSIGN_OR_RETURN(merged_outputs.split, program.merge_outputs(std::span(outputs).subspan(1)));
  FF_ASSIGN_OR_RETURN(merged_outputs.first_part,
                      program.merge_outputs(std::span(outputs).subspan(1, first_part_task_count)));
  FF_ASSIGN_OR_RETURN(merged_outputs.second_task, program.merge_outputs(std::span(outputs).subspan(
                                                      std::min<size_t>(2, parts.size()), 1)));
  merged_outputs.has_files = !outputs[0].files.empty();
  return merged_outputs;
}

std::string FormatFirstLine(std::span<const OutputLine> lines, size_t start_index) {
  if (lines.empty()) return "no line";
  const std::string_view text = lines[0].text.substr(start_index);
  return absl::StrFormat("line %d: %s%s%s", lines[0].line_number, start_index > 0 ? "..." : "",
                         absl::CHexEscape(std::string(text.substr(0, kMaxExcerptBytes))),
                         text.size() > kMaxExcerptBytes ? "..." : "");
}

// Returns an empty string if the outputs are equivalent.
std::string DescribeFirstDifference(const OutputComparator& comparator,
                                    const MergedOutputs& outputs) {
  if (outputs.whole == outputs.split) return "";
  const auto whole_lines = comparator.ListUnmatchedLines(outputs.whole, outputs.split);
  const auto split_lines = comparator.ListUnmatchedLines(outputs.split, outputs.whole);
  if (whole_lines.empty() && split_lines.empty()) return "";
  size_t start_index = 0;
  if (!whole_lines.empty() && !split_lines.empty()) {
    const std::string_view text = whole_lines[0].text;
    const size_t equal_bytes = std::ranges::mismatch(text, split_lines[0].text).in1 - text.begin();
    if (equal_bytes >= kMaxExcerptBytes) start_index = equal_bytes - kMaxExcerptBytes / 2;
  }
  return absl::StrFormat(
      "A sample of the input was run whole and in parts. The first difference:\n"
      "  only whole:    %s\n  only in parts: %s",
      FormatFirstLine(whole_lines, start_index), FormatFirstLine(split_lines, start_index));
}

absl::Status MakeRefusal(const CheckedProgram& program, absl::string_view summary,
                         absl::string_view details) {
  return absl::FailedPreconditionError(absl::StrCat(
      summary, program.suspected_cause.empty() ? "" : "; ", program.suspected_cause, "\n", details,
      "\nWhat needs all reads, such as counting, sorting or deduplication, belongs after "
      "flockfork map. --header-lines N keeps one copy of a header. "
      "--allow-split-dependence runs the command without this check."));
}

// Takes outputs that have the same lines. Their order counts unless it varies between equal runs,
// as with threads. `run_again` has returned `repeated_outputs`.
absl::Status CheckOrder(const CheckedProgram& program, size_t input_count,
                        OutputComparator comparator, const MergedOutputs& outputs,
                        MergedOutputs repeated_outputs,
                        const std::function<absl::StatusOr<MergedOutputs>()>& run_again) {
  if (comparator.HaveEqualOrder(outputs.whole, outputs.split)) return absl::OkStatus();
  const std::string first_line = outputs.whole.substr(0, outputs.whole.find('\n'));
  for (const char* tag : {"SO:coordinate", "SO:queryname", "GO:reference", "SS:unsorted:"}) {
    if (first_line.starts_with("@HD\t") && absl::StrContains(first_line, tag)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the program's SAM header declares %s, but each task would be sorted separately; write "
          "unsorted output, and pipe --output - into samtools sort",
          tag));
    }
  }
  // The second case is a program that reads {1} and then {2}.
  if (program.may_reorder_lines ||
      (input_count == 2 && comparator.CountRewinds(outputs.whole, outputs.split) == 1)) {
    return absl::OkStatus();
  }
  for (size_t run_count = 2; comparator.HaveEqualOrder(outputs.whole, repeated_outputs.whole) &&
                             comparator.HaveEqualOrder(outputs.split, repeated_outputs.split);
       ++run_count) {
    if (run_count == kOrderRunCount) {
      return MakeRefusal(program,
                         "the order of the program's output depends on where the input is cut",
                         "A sample of the input gave the same lines whole and in parts, but always "
                         "in another order.");
    }
    FF_ASSIGN_OR_RETURN(repeated_outputs, run_again());
    // A time in whole seconds may vary only now.
    comparator.IgnoreVaryingFields(outputs.whole, repeated_outputs.whole, outputs.second_task);
    comparator.IgnoreVaryingFields(outputs.split, repeated_outputs.split, outputs.second_task);
  }
  return absl::OkStatus();
}

// Returns false if the outputs agree only because the program wrote nothing for the records.
absl::StatusOr<bool> CheckSample(const InputSample& sample, const CheckedProgram& program) {
  // A known dependence is harmless only if the very tasks of the job do not show it.
  const bool is_exact = !program.known_dependence.empty();
  std::vector<InputTexts> parts = is_exact ? sample.job_parts : sample.tasks;
  if (!is_exact) parts.back() = ConcatenateTexts(parts.back(), sample.duplicates);
  const auto run_parts = [&] {
    return RunWholeAndSplit(program, parts, is_exact ? 1 : sample.first_part_task_count);
  };
  absl::StatusOr<MergedOutputs> outputs = run_parts();
  if (absl::IsAborted(outputs.status()) && !is_exact) {
    // A program may reject the duplicates, for example if it looks their names up.
    parts = sample.tasks;
    outputs = run_parts();
  }
  if (absl::IsAborted(outputs.status())) {
    return absl::AbortedError(
        absl::StrCat("the program failed on a sample of the input, in the check that "
                     "--allow-split-dependence skips: ",
                     program.suspected_cause, program.suspected_cause.empty() ? "" : "; ",
                     outputs.status().message()));
  }
  FF_RETURN_IF_ERROR(outputs.status());
  OutputComparator comparator;
  if (outputs->whole == outputs->split) return outputs->IsInformative(comparator);
  const std::string exact_difference = DescribeFirstDifference(comparator, *outputs);
  FF_ASSIGN_OR_RETURN(MergedOutputs repeated_outputs, run_parts());
  if (!comparator.IgnoreVaryingFields(outputs->whole, repeated_outputs.whole,
                                      outputs->second_task) ||
      !comparator.IgnoreVaryingFields(outputs->split, repeated_outputs.split,
                                      outputs->second_task)) {
    return MakeRefusal(program,
                       "the program's output differs between two runs on the same input, so it "
                       "may also depend on where the input is cut",
                       exact_difference);
  }
  const std::string difference = DescribeFirstDifference(comparator, *outputs);
  if (!difference.empty())
    return MakeRefusal(program, "the program's output depends on where the input is cut",
                       difference);
  FF_RETURN_IF_ERROR(CheckOrder(program, parts[0].size(), comparator, *outputs,
                                std::move(repeated_outputs), run_parts));
  return outputs->IsInformative(comparator);
}

// The sample's duplicates have new names, since a program may keep its reads in a dictionary. This
// runs `texts` twice in one task, and in two tasks. Counting lines ignores times and order.
absl::StatusOr<bool> TestRepeatedNames(const InputTexts& texts, const CheckedProgram& program) {
  const auto outputs = program.run_samples(std::array{ConcatenateTexts(texts, texts), texts});
  // A program that rejects repeated names gives no wrong answer for them.
  if (absl::IsAborted(outputs.status())) return false;
  FF_RETURN_IF_ERROR(outputs.status());
  const auto whole = program.merge_outputs(std::span(*outputs).first(1));
  const auto split = program.merge_outputs(std::array{outputs->back(), outputs->back()});
  return whole.ok() && split.ok() &&
         std::ranges::count(*whole, '\n') != std::ranges::count(*split, '\n');
}

// Returns whether a larger sample could reach a limit that `sample` does not.
bool IsBelowPossibleLimit(const InputSample& sample, const CheckedProgram& program) {
  return std::ranges::any_of(program.possible_read_limits, [&sample](uint64_t limit) {
    return limit >= sample.record_count && limit <= kMaxTestableLimit;
  });
}

}  // namespace

absl::StatusOr<SplitCheckResult> CheckSplitIndependence(const SampleReader& read_sample,
                                                        const CheckedProgram& program) {
  absl::StatusOr<bool> is_conclusive;
  bool is_complete = false;
  size_t size_factor = 1;
  SplitCheckResult result;
  InputTexts first_task;
  while (true) {
    FF_ASSIGN_OR_RETURN(const std::optional<InputSample> sample, read_sample(size_factor));
    if (!sample.has_value()) return result;
    const bool can_grow = !sample->is_whole_input && size_factor < kLargeSampleFactor;
    if (can_grow && !program.known_dependence.empty()) {
      size_factor = kLargeSampleFactor;
      continue;
    }
    if (can_grow && IsBelowPossibleLimit(*sample, program)) {
      size_factor *= 2;
      continue;
    }
    is_complete = sample->is_whole_input && !sample->is_shortened;
    if (!program.known_dependence.empty() && !is_complete) {
      return absl::FailedPreconditionError(
          absl::StrFormat("%s, or pass --allow-split-dependence", program.known_dependence));
    }
    is_conclusive = CheckSample(*sample, program);
    first_task = sample->tasks[0];
    // A filter that selects no record of a small sample shows nothing, or fails as grep does.
    const bool needs_larger_sample =
        is_conclusive.ok() ? !*is_conclusive : absl::IsAborted(is_conclusive.status());
    if (!needs_larger_sample || !can_grow) break;
    size_factor = kLargeSampleFactor;
  }
  if (is_conclusive.ok() && !*is_conclusive && (!is_complete || program.has_repeated_input)) {
    return MakeRefusal(program, "the program's output may depend on where the input is cut",
                       "The program wrote nothing for a sample of the input.");
  }
  FF_RETURN_IF_ERROR(is_conclusive.status());
  // A known aligner treats each read by itself.
  if (is_complete || program.may_reorder_lines) return result;
  FF_ASSIGN_OR_RETURN(result.relates_equal_names, TestRepeatedNames(first_task, program));
  return result;
}

}  // namespace flockfork
