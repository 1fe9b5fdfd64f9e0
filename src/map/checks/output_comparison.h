// Compares the lines of two outputs of a program.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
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
  // they differ, such as times and host names. A field of a header line, which `part_output` of a
  // run on a later part of that input has too, is ignored only there. Returns false if the outputs
  // differ even then.
  bool IgnoreVaryingFields(std::string_view output, std::string_view repeated_output,
                           std::string_view part_output);

  bool HaveEqualOrder(std::string_view output, std::string_view other_output) const;

  // Returns how often a reader of `other_output` has to start again to find the unique lines of
  // `output` in their order.
  size_t CountRewinds(std::string_view output, std::string_view other_output) const;

 private:
  using FieldIndexes = std::set<size_t>;

  // What varies in the lines that have one field count.
  struct VaryingFields {
    FieldIndexes in_all_lines;
    FieldIndexes in_listed_lines;
    std::vector<std::string> listed_lines;
    std::set<std::string> masked_lines;  // Their other fields do not tell them from the records.
  };

  std::vector<std::string> ListComparedLines(std::string_view output) const;
  std::string RemoveIgnoredFields(std::string_view line) const;

  std::map<size_t, VaryingFields> varying_fields_by_count_;
};

}  // namespace flockfork
