#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

namespace flockfork {

// Parts of one SAM record.
struct SamFields {
  std::string_view name;
  std::string_view flags;
  std::string_view reference_name;
  std::string_view mate_reference_name;
  std::string_view bases;
  std::string_view tags;  // Each follows a tab.
};

// Removes the text before the first `separator`, and that separator, from `text`. Returns the
// former.
inline std::string_view TakeField(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

// Returns std::nullopt if `line`, which has no line end, is not a SAM record.
inline std::optional<SamFields> SplitSamRecord(std::string_view line) {
  std::array<std::string_view, 11> fields;
  std::string_view remainder = line;
  for (std::string_view& field : fields) field = TakeField(remainder, '\t');
  const auto& [name, flags, reference_name, position, mapping_quality, cigar, mate_reference_name,
               mate_position, template_length, bases, qualities] = fields;
  for (const std::string_view number : {flags, position, mapping_quality, mate_position}) {
    if (!std::ranges::all_of(number, absl::ascii_isdigit)) return std::nullopt;
  }
  // For a read without bases, some aligners leave SEQ and QUAL empty.
  if (template_length.empty() || (!cigar.empty() && absl::ascii_isdigit(cigar.back())))
    return std::nullopt;
  return SamFields{
      name, flags, reference_name, mate_reference_name, bases, {qualities.end(), line.end()}};
}

}  // namespace flockfork
