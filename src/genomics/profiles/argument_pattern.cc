#include "genomics/profiles/argument_pattern.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace flockfork {

size_t MatchLeadingArguments(const std::string& pattern, std::span<const std::string> arguments) {
  size_t match_count = 0;
  for (const absl::string_view word : absl::StrSplit(pattern, ' ')) {
    if (word == "...") {
      while (match_count < arguments.size() && !IsOption(arguments[match_count])) ++match_count;
      continue;
    }
    if (word == "FLAGS") {
      while (match_count < arguments.size() && !arguments[match_count].starts_with("--")) {
        if (!MatchesGlob("@(-*|+([0-9]))", arguments[match_count++])) return 0;
      }
      continue;
    }
    if (match_count == arguments.size()) return 0;
    const std::string& argument = arguments[match_count++];
    const bool is_match = word == "PATH" ? !IsOption(argument) && !ContainsInput(argument)
                                         : MatchesGlob(std::string(word), argument);
    if (!is_match) return 0;
  }
  return match_count;
}

std::vector<std::string> RemoveMatchingArguments(std::span<const std::string> patterns,
                                                 std::span<const std::string> arguments) {
  std::vector<std::string> remaining_arguments;
  while (!arguments.empty()) {
    size_t match_count = 0;
    for (const std::string& pattern : patterns) {
      match_count = std::max(match_count, MatchLeadingArguments(pattern, arguments));
    }
    if (match_count == 0) remaining_arguments.push_back(arguments.front());
    arguments = arguments.subspan(std::max<size_t>(match_count, 1));
  }
  return remaining_arguments;
}

}  // namespace flockfork
