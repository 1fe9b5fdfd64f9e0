#pragma once

#include <cstdlib>
#include <string>

namespace flockfork {

// Returns `default_value` if the environment variable `name` is not set.
inline std::string GetVariable(const char* name, const std::string& default_value = "") {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no concurrent setenv.
  return value != nullptr ? value : default_value;
}

}  // namespace flockfork
