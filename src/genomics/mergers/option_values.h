#pragma once

#include <absl/strings/str_split.h>

#include <algorithm>
#include <span>
#include <string>
#include <vector>

namespace flockfork {

// Returns the last argument `name` or `name=VALUE` with the arguments up to the next long option,
// or an empty span.
inline std::span<const std::string> FindOption(std::span<const std::string> command,
                                               const std::string& name) {
  const auto is_long_option = [](const std::string& argument) {
    return argument.starts_with("--");
  };
  std::span<const std::string> option;
  for (auto argument = command.begin(); argument != command.end(); ++argument) {
    if (*argument == name || argument->starts_with(name + "=")) {
      option = {argument, std::find_if(argument + 1, command.end(), is_long_option)};
    }
  }
  return option;
}

inline std::vector<std::string> GetOptionValues(std::span<const std::string> command,
                                                const std::string& name) {
  const std::span<const std::string> option = FindOption(command, name);
  if (option.empty()) return {};
  if (option[0] != name) return {option[0].substr(name.size() + 1)};
  return {option.begin() + 1, option.end()};
}

inline std::string GetOptionValue(std::span<const std::string> command, const std::string& name,
                                  const std::string& default_value = "") {
  const std::vector<std::string> values = GetOptionValues(command, name);
  return values.empty() ? default_value : values[0];
}

}  // namespace flockfork
