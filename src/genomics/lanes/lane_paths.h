#pragma once

#include <unistd.h>

#include <algorithm>
#include <climits>
#include <string>
#include <string_view>
#include <utility>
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

// Returns the longest path that exists and that `text` starts with before a comma or its end, or
// else the text before the first comma.
inline std::string FindLeadingPath(std::string_view text) {
  std::string path(text.substr(0, text.find(',')));
  for (size_t end = path.size(); end < text.size();) {
    const size_t previous_end = std::exchange(end, std::min(text.find(',', end + 1), text.size()));
    const std::string candidate(text.substr(0, end));
    const size_t name_start = candidate.rfind('/') + 1;
    // In these cases, no longer path exists either.
    if (end >= PATH_MAX || end - name_start > NAME_MAX ||
        (name_start > previous_end && access(candidate.substr(0, name_start).c_str(), F_OK) != 0)) {
      break;
    }
    if (access(candidate.c_str(), F_OK) == 0) path = candidate;
  }
  return path;
}

// Whether `name` only resembles a URL, and `path` does not exist. That is `name` itself for an
// input, and its directory for an output.
inline bool IsMistypedUrl(const std::string& name, const std::string& path) {
  return !IsUrl(name) && (absl::StrContains(name, ":/") || RedactUrl(name) != name) &&
         access(path.c_str(), F_OK) != 0;
}

// Returns the lanes of an `--input` value. A path that exists is never split at its commas.
inline std::vector<std::string> SplitLanePaths(const std::string& input) {
  std::vector<std::string> paths;
  for (size_t start = 0; start <= input.size(); start += paths.back().size() + 1) {
    const std::string_view text = std::string_view(input).substr(start);
    const bool is_url = IsUrl(input.substr(start, PATH_MAX));
    const std::string path = is_url ? "" : FindLeadingPath(text);
    paths.push_back(is_url || IsMistypedUrl(path, path) ? FindLeadingUrl(std::string(text)) : path);
  }
  return paths;
}

}  // namespace flockfork
