// Compares two outputs of a program as multisets of lines.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace flockfork {

struct OutputLine {
  size_t line_number = 0;  // Counted from 1.
  std::string_view text;
};

class OutputComparator {
 public:
  // Returns the lines of `output`, in order, that have no counterpart in `other_output`.
  std::vector<OutputLine> ListUnmatchedLines(std::string_view output,
                                             std::string_view other_output) const;

  // Takes the outputs of two runs on the same input. Later comparisons ignore the fields in which
  // they differ, such as times and host names. Returns false if the outputs differ even then.
  bool IgnoreVaryingFields(std::string_view output, std::string_view repeated_output);

 private:
  std::string RemoveIgnoredFields(std::string_view line) const;

  // Each entry is the field count of a line and the index of a field in such lines.
  std::set<std::pair<size_t, size_t>> ignored_fields_;
};

}  // namespace flockfork
