#pragma once

#include <unistd.h>

#include <climits>
#include <string>
#include <vector>

namespace flockfork {

// Returns the lanes of an `--input` value. A path that exists is never split at its commas.
inline std::vector<std::string> SplitLanePaths(const std::string& input) {
  std::vector<std::string> paths;
  for (size_t start = 0; start <= input.size(); start += paths.back().size() + 1) {
    std::string path = input.substr(start, PATH_MAX);
    if (path.find(',') == std::string::npos)
      path = input.substr(start, input.find(',', start) - start);
    while (path.find(',') != std::string::npos && access(path.c_str(), F_OK) != 0) {
      path.resize(path.rfind(','));
    }
    paths.push_back(std::move(path));
  }
  return paths;
}

}  // namespace flockfork
