#pragma once

#include <unistd.h>

#include <climits>
#include <string>
#include <vector>

#include "storage/url.h"

namespace flockfork {

// Returns the URL that `input` starts with. A comma ends it only before another URL, "-" or a path
// that exists, so no part of a query is taken for a lane.
inline std::string FindLeadingUrl(const std::string& input) {
  for (size_t end = input.find(','); end != std::string::npos; end = input.find(',', end + 1)) {
    const std::string next_lane = input.substr(end + 1, input.find(',', end + 1) - end - 1);
    if (IsUrl(next_lane) || next_lane == "-" || access(next_lane.c_str(), F_OK) == 0) {
      return input.substr(0, end);
    }
  }
  return input;
}

// Returns the lanes of an `--input` value. A path that exists is never split at its commas.
inline std::vector<std::string> SplitLanePaths(const std::string& input) {
  std::vector<std::string> paths;
  for (size_t start = 0; start <= input.size(); start += paths.back().size() + 1) {
    std::string path = input.substr(start, PATH_MAX);
    if (IsUrl(path)) {
      paths.push_back(FindLeadingUrl(input.substr(start)));
      continue;
    }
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
