#include "map/job/split_check.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "map/input/input_decoder.h"
#include "map/job/output_comparison.h"

namespace flockfork {
namespace {

constexpr size_t kMaxExcerptBytes = 160;
constexpr size_t kLargeSampleFactor = 32;

struct MergedOutputs {
  std::string whole;
  std::string split;
  bool is_informative = false;  // The records of the second part changed the output.
};

InputTexts ConcatenateTexts(InputTexts texts, const InputTexts& later_texts) {
  for (size_t index = 0; index < texts.size(); ++index) texts[index] += later_texts[index];
  return texts;
}

// Concatenated gzip streams are equivalent to one stream of the same text.
absl::StatusOr<std::string> DecompressOutput(const std::string& output) {
  if (!output.starts_with("\x1f\x8b")) return output;
  InputDecoder decoder(
      [&output](uint64_t offset, std::span<char> buffer) {
        return output.copy(buffer.data(), buffer.size(), offset);
      },
      {});
  std::string text;
  while (true) {
    FF_ASSIGN_OR_RETURN(const InputDecoder::Block block, decoder.ReadBlock());
    if (block.text.empty()) return text;
    text += block.text;
  }
}

absl::StatusOr<std::string> MergeToText(const CheckedProgram& program,
                                        std::span<const std::string> outputs) {
  FF_ASSIGN_OR_RETURN(const std::string output, program.merge_outputs(outputs));
  return DecompressOutput(output).value_or(output);
}

absl::StatusOr<MergedOutputs> RunWholeAndSplit(const CheckedProgram& program,
                                               const InputTexts& first_part,
                                               const InputTexts& second_part) {
  const std::vector<InputTexts> runs = {ConcatenateTexts(first_part, second_part), first_part,
                                        second_part};
  FF_ASSIGN_OR_RETURN(const std::vector<std::string> outputs, program.run_samples(runs));
  MergedOutputs merged_outputs{.is_informative = outputs[0] != outputs[1]};
  FF_ASSIGN_OR_RETURN(merged_outputs.whole, MergeToText(program, std::span(outputs).first(1)));
  FF_ASSIGN_OR_RETURN(merged_outputs.split, MergeToText(program, std::span(outputs).subspan(1)));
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
      "A sample of the input was run whole and in two parts. The first difference:\n"
      "  only whole:    %s\n  only in parts: %s",
      FormatFirstLine(whole_lines, start_index), FormatFirstLine(split_lines, start_index));
}

absl::Status MakeRefusal(const CheckedProgram& program, absl::string_view summary,
                         absl::string_view details) {
  return absl::FailedPreconditionError(absl::StrCat(
      summary, program.suspected_cause.empty() ? "" : "; ", program.suspected_cause, "\n", details,
      "\nWhat needs all reads, such as counting, numbering or deduplication, belongs after "
      "flockfork map. --allow-split-dependence runs the command without this check."));
}

// Returns false if the outputs agree only because the program wrote nothing for the records.
absl::StatusOr<bool> CheckSample(const InputSample& sample, const CheckedProgram& program) {
  InputTexts second_part = ConcatenateTexts(sample.second_part, sample.duplicates);
  absl::StatusOr<MergedOutputs> outputs = RunWholeAndSplit(program, sample.first_part, second_part);
  if (absl::IsAborted(outputs.status())) {
    // A program may reject the duplicates, for example if it looks their names up.
    second_part = sample.second_part;
    outputs = RunWholeAndSplit(program, sample.first_part, second_part);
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
  const std::string exact_difference = DescribeFirstDifference(comparator, *outputs);
  if (exact_difference.empty()) return outputs->is_informative;

  FF_ASSIGN_OR_RETURN(const MergedOutputs repeated_outputs,
                      RunWholeAndSplit(program, sample.first_part, second_part));
  if (!comparator.IgnoreVaryingFields(outputs->whole, repeated_outputs.whole) ||
      !comparator.IgnoreVaryingFields(outputs->split, repeated_outputs.split)) {
    return MakeRefusal(program,
                       "the program's output differs between two runs on the same input, so it "
                       "may also depend on where the input is cut",
                       exact_difference);
  }
  const std::string difference = DescribeFirstDifference(comparator, *outputs);
  if (difference.empty()) return outputs->is_informative;
  return MakeRefusal(program, "the program's output depends on where the input is cut", difference);
}

}  // namespace

absl::Status CheckSplitIndependence(const SampleReader& read_sample,
                                    const CheckedProgram& program) {
  // A filter that selects no record of the small sample shows nothing, or fails as grep does.
  absl::StatusOr<bool> is_conclusive;
  for (const size_t size_factor : {size_t{1}, kLargeSampleFactor}) {
    FF_ASSIGN_OR_RETURN(const std::optional<InputSample> sample, read_sample(size_factor));
    if (!sample.has_value()) return absl::OkStatus();
    is_conclusive = CheckSample(*sample, program);
    const bool needs_larger_sample =
        is_conclusive.ok() ? !*is_conclusive : absl::IsAborted(is_conclusive.status());
    if (!needs_larger_sample || sample->is_whole_input) break;
  }
  return is_conclusive.status();
}

}  // namespace flockfork
