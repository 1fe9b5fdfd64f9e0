#include "genomics/reads/mate_name_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <unordered_set>
#include <vector>

#include "genomics/reads/record_parser.h"

namespace flockfork {
namespace {

// Removes the common prefix and suffix.
void RemoveCommonParts(std::string_view& first, std::string_view& second) {
  const size_t prefix_bytes = std::ranges::mismatch(first, second).in1 - first.begin();
  first.remove_prefix(prefix_bytes);
  second.remove_prefix(prefix_bytes);
  while (!first.empty() && second.ends_with(first.back())) {
    first.remove_suffix(1);
    second.remove_suffix(1);
  }
}

bool HasDigit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

// A marker is one character, or a word without digits such as "forward".
bool DiffersOnlyByMarker(std::string_view first, std::string_view second) {
  RemoveCommonParts(first, second);
  return (first.size() == 1 || !HasDigit(first)) && (second.size() == 1 || !HasDigit(second));
}

// Consecutive read numbers differ in one digit too, but the marker of a first mate is 1. With the
// second mates in the first input, as for STARsolo, the marker must follow a separator.
bool DiffersOnlyByMateMarker(std::string_view first, std::string_view second) {
  const bool has_second_marker =
      first.ends_with(".2") || first.ends_with("_2") || first.ends_with("_R2");
  RemoveCommonParts(first, second);
  if (has_second_marker && first == "2" && second == "1") return true;
  return first == "1" ? second.size() == 1 : !HasDigit(first) && !HasDigit(second);
}

std::vector<std::string_view> ListTemplateNames(std::string_view text) {
  const bool is_fasta = text.starts_with('>');
  std::vector<std::string_view> names;
  for (size_t line_index = 0; !text.empty(); ++line_index) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (!line.empty() && (is_fasta ? line.front() == '>' : line_index % 4 == 0)) {
      names.push_back(ParseTemplateName(line.substr(1)));
    }
  }
  return names;
}

// Returns the last character of all `names`, or NUL if they have none in common.
char FindCommonLastCharacter(const std::vector<std::string_view>& names) {
  if (names.size() < 2 || names[0].empty()) return '\0';
  const char character = names[0].back();
  const auto has_character = [=](std::string_view name) { return name.ends_with(character); };
  return std::ranges::all_of(names, has_character) ? character : '\0';
}

}  // namespace

bool MateNameCheck::AddPair(std::string_view first_name, std::string_view second_name) {
  if (first_name == second_name) return true;
  unequal_names_[0].emplace(first_name);
  unequal_names_[1].emplace(second_name);
  // What looks like a marker is the lane's number if another lane of the mate has the very name.
  return DiffersOnlyByMarker(first_name, second_name) && !unequal_names_[1].contains(first_name) &&
         !unequal_names_[0].contains(second_name);
}

absl::Status CheckMatesAreInStep(std::string_view first_text, std::string_view second_text) {
  const std::vector<std::string_view> first_names = ListTemplateNames(first_text);
  const std::vector<std::string_view> second_names = ListTemplateNames(second_text);
  const size_t pair_count = std::min(first_names.size(), second_names.size());
  // The comparison omits a marker that ends all names of each input, as in ".1" and ".2".
  const bool has_markers = FindCommonLastCharacter(first_names) != '\0' &&
                           FindCommonLastCharacter(second_names) != '\0' &&
                           first_names[0].back() != second_names[0].back();
  const auto remove_marker = [has_markers](std::string_view name) {
    return name.substr(0, name.size() - (has_markers ? 1 : 0));
  };
  std::vector<size_t> unequal_indexes;
  std::unordered_set<std::string_view> unequal_second_names;
  for (size_t index = 0; index < pair_count; ++index) {
    if (remove_marker(first_names[index]) == remove_marker(second_names[index])) continue;
    unequal_indexes.push_back(index);
    unequal_second_names.insert(remove_marker(second_names[index]));
  }
  const bool has_equal_pair = unequal_indexes.size() < pair_count;
  for (const size_t index : unequal_indexes) {
    const std::string_view first_name = remove_marker(first_names[index]);
    const std::string_view second_name = remove_marker(second_names[index]);
    if (unequal_second_names.contains(first_name) ||
        (has_equal_pair && !DiffersOnlyByMateMarker(first_name, second_name))) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the mate files are out of step: the read %s would be the mate of %s; give both files "
          "the same reads in the same order, as with `seqkit pair`",
          absl::CHexEscape(std::string(second_names[index])),
          absl::CHexEscape(std::string(first_names[index]))));
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
