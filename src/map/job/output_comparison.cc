#include "map/job/output_comparison.h"

#include <absl/strings/str_split.h>

#include <unordered_map>

namespace flockfork {
namespace {

constexpr absl::string_view kFieldSeparators = "\t ,;";

std::vector<std::string_view> SplitText(std::string_view text, absl::string_view separators) {
  std::vector<std::string_view> parts;
  for (const absl::string_view part :
       absl::StrSplit(absl::string_view(text.data(), text.size()), absl::ByAnyChar(separators))) {
    parts.emplace_back(part.data(), part.size());
  }
  return parts;
}

}  // namespace

std::vector<OutputLine> OutputComparator::ListUnmatchedLines(std::string_view output,
                                                             std::string_view other_output) const {
  std::unordered_map<std::string, int64_t> counterpart_counts;
  for (const std::string_view line : SplitText(other_output, "\n")) {
    ++counterpart_counts[RemoveIgnoredFields(line)];
  }
  std::vector<OutputLine> unmatched_lines;
  size_t line_number = 0;
  for (const std::string_view line : SplitText(output, "\n")) {
    ++line_number;
    if (--counterpart_counts[RemoveIgnoredFields(line)] < 0) {
      unmatched_lines.push_back({line_number, line});
    }
  }
  return unmatched_lines;
}

bool OutputComparator::IgnoreVaryingFields(std::string_view output,
                                           std::string_view repeated_output) {
  const std::vector<OutputLine> lines = ListUnmatchedLines(output, repeated_output);
  const std::vector<OutputLine> repeated_lines = ListUnmatchedLines(repeated_output, output);
  if (lines.size() != repeated_lines.size()) return false;
  for (size_t line_index = 0; line_index < lines.size(); ++line_index) {
    const auto fields = SplitText(lines[line_index].text, kFieldSeparators);
    const auto repeated_fields = SplitText(repeated_lines[line_index].text, kFieldSeparators);
    if (fields.size() != repeated_fields.size()) return false;
    for (size_t index = 0; index < fields.size(); ++index) {
      if (fields[index] != repeated_fields[index]) ignored_fields_.emplace(fields.size(), index);
    }
  }
  return true;
}

std::string OutputComparator::RemoveIgnoredFields(std::string_view line) const {
  if (ignored_fields_.empty()) return std::string(line);
  const std::vector<std::string_view> fields = SplitText(line, kFieldSeparators);
  std::string text;
  for (size_t index = 0; index < fields.size(); ++index) {
    if (!ignored_fields_.contains({fields.size(), index})) text += fields[index];
    text += '\t';
  }
  return text;
}

}  // namespace flockfork
