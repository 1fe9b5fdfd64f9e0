#include "map/checks/output_comparison.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <unordered_map>

namespace flockfork {
namespace {

constexpr absl::string_view kFieldSeparators = "\t ,;";
// A field that varies in more lines belongs to the records, and not to a header.
constexpr size_t kMaxHeaderLineCount = 16;

std::vector<std::string_view> SplitText(std::string_view text, absl::string_view separators) {
  std::vector<std::string_view> parts;
  for (const absl::string_view part :
       absl::StrSplit(absl::string_view(text.data(), text.size()), absl::ByAnyChar(separators))) {
    parts.emplace_back(part.data(), part.size());
  }
  return parts;
}

std::string JoinOtherFields(std::string_view line, const std::set<size_t>& omitted_indexes) {
  std::string text;
  size_t index = 0;
  for (const std::string_view field : SplitText(line, kFieldSeparators)) {
    if (!omitted_indexes.contains(index++)) text += field;
    text += '\t';
  }
  return text;
}

// Replaces each run of digits with one zero.
std::string MaskNumbers(std::string_view line) {
  std::string text;
  for (const char character : line) {
    if (!absl::ascii_isdigit(character)) {
      text += character;
    } else if (!text.ends_with('0')) {
      text += '0';
    }
  }
  return text;
}

// Returns whether few `lines` have the key of `line`, which so identifies a header line.
template <typename Function>
bool HasRareKey(std::string_view line, const std::vector<std::string_view>& lines,
                Function get_key) {
  return std::cmp_less_equal(std::ranges::count(lines, get_key(line), get_key),
                             kMaxHeaderLineCount);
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
                                           std::string_view repeated_output,
                                           std::string_view part_output) {
  const std::vector<OutputLine> lines = ListUnmatchedLines(output, repeated_output);
  const std::vector<OutputLine> repeated_lines = ListUnmatchedLines(repeated_output, output);
  if (lines.size() != repeated_lines.size()) return false;
  std::map<std::pair<size_t, size_t>, std::vector<std::string_view>> lines_by_field;
  for (size_t line_index = 0; line_index < lines.size(); ++line_index) {
    const auto fields = SplitText(lines[line_index].text, kFieldSeparators);
    const auto repeated_fields = SplitText(repeated_lines[line_index].text, kFieldSeparators);
    if (fields.size() != repeated_fields.size()) return false;
    for (size_t index = 0; index < fields.size(); ++index) {
      if (fields[index] != repeated_fields[index])
        lines_by_field[{fields.size(), index}].push_back(lines[line_index].text);
    }
  }
  std::set<std::string_view> header_lines;
  for (const auto& [field, varying_lines] : lines_by_field) {
    varying_fields_by_count_[field.first].in_listed_lines.insert(field.second);
  }
  const std::vector<std::string_view> part_lines = SplitText(part_output, "\n");
  for (const auto& [field, varying_lines] : lines_by_field) {
    const auto [field_count, index] = field;
    VaryingFields& varying = varying_fields_by_count_[field_count];
    const auto get_key = [&varying](std::string_view line) {
      return JoinOtherFields(line, varying.in_listed_lines);
    };
    const auto is_record = [&](std::string_view line) {
      return std::ranges::find(part_lines, get_key(line), get_key) == part_lines.end();
    };
    if (varying_lines.size() > kMaxHeaderLineCount ||
        std::ranges::any_of(varying_lines, is_record)) {
      varying.in_all_lines.insert(index);
    } else {
      header_lines.insert(varying_lines.begin(), varying_lines.end());
    }
  }
  const std::vector<std::string_view> all_lines = SplitText(output, "\n");
  for (const std::string_view line : header_lines) {
    VaryingFields& varying = varying_fields_by_count_[SplitText(line, kFieldSeparators).size()];
    if (HasRareKey(line, all_lines, [&](std::string_view text) {
          return JoinOtherFields(text, varying.in_listed_lines);
        })) {
      varying.listed_lines.emplace_back(line);
    } else if (HasRareKey(line, all_lines, MaskNumbers)) {
      varying.masked_lines.insert(MaskNumbers(line));
    }
  }
  return true;
}

bool OutputComparator::HaveEqualOrder(std::string_view output,
                                      std::string_view other_output) const {
  return output == other_output || ListComparedLines(output) == ListComparedLines(other_output);
}

size_t OutputComparator::CountRewinds(std::string_view output,
                                      std::string_view other_output) const {
  std::unordered_map<std::string, size_t> line_numbers;  // 0 for a line that repeats.
  size_t line_number = 0;
  for (std::string& line : ListComparedLines(other_output)) {
    const auto [entry, is_new] = line_numbers.try_emplace(std::move(line), ++line_number);
    if (!is_new) entry->second = 0;
  }
  size_t rewind_count = 0;
  size_t previous_number = 0;
  for (const std::string& line : ListComparedLines(output)) {
    const size_t number = line_numbers[line];
    if (number != 0 && std::exchange(previous_number, number) > number) ++rewind_count;
  }
  return rewind_count;
}

std::vector<std::string> OutputComparator::ListComparedLines(std::string_view output) const {
  std::vector<std::string> lines;
  for (const std::string_view line : SplitText(output, "\n"))
    lines.push_back(RemoveIgnoredFields(line));
  return lines;
}

std::string OutputComparator::RemoveIgnoredFields(std::string_view line) const {
  if (varying_fields_by_count_.empty()) return std::string(line);
  const auto entry = varying_fields_by_count_.find(SplitText(line, kFieldSeparators).size());
  if (entry == varying_fields_by_count_.end()) return std::string(line);
  const VaryingFields& varying = entry->second;
  std::string text = JoinOtherFields(line, varying.in_listed_lines);
  for (const std::string& listed_line : varying.listed_lines) {
    if (JoinOtherFields(listed_line, varying.in_listed_lines) == text) return text;
  }
  if (text = MaskNumbers(line); varying.masked_lines.contains(text)) return text;
  return JoinOtherFields(line, varying.in_all_lines);
}

}  // namespace flockfork
