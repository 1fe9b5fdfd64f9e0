#include "genomics/reads/mate_name_check.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace flockfork {
namespace {

// A marker is one character, or a word without digits such as "forward".
bool DiffersOnlyByMarker(std::string_view first, std::string_view second) {
  const size_t prefix_bytes = std::ranges::mismatch(first, second).in1 - first.begin();
  first.remove_prefix(prefix_bytes);
  second.remove_prefix(prefix_bytes);
  while (!first.empty() && second.ends_with(first.back())) {
    first.remove_suffix(1);
    second.remove_suffix(1);
  }
  const auto is_marker = [](std::string_view text) {
    return text.size() == 1 || std::ranges::none_of(text, absl::ascii_isdigit);
  };
  return is_marker(first) && is_marker(second);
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

}  // namespace flockfork
