#pragma once

#include <absl/strings/match.h>

#include <string>

namespace flockfork {

inline bool IsS3Url(const std::string& name) { return absl::StartsWithIgnoreCase(name, "s3://"); }

inline bool IsHttpUrl(const std::string& name) {
  return absl::StartsWithIgnoreCase(name, "http://") ||
         absl::StartsWithIgnoreCase(name, "https://");
}

inline bool IsUrl(const std::string& name) { return IsS3Url(name) || IsHttpUrl(name); }

// Returns a URL without its user, password, query and fragment, and a path or an S3 URL unchanged.
inline std::string RedactUrl(const std::string& name) {
  std::string url = name.substr(0, name.find_first_of("?#"));
  if (IsS3Url(name) || !absl::StrContains(url, "://")) return name;
  const size_t authority_start = url.find("://") + 3;
  const size_t user_end = url.rfind('@', url.find('/', authority_start));
  if (user_end != std::string::npos && user_end >= authority_start) {
    url.erase(authority_start, user_end + 1 - authority_start);
  }
  return url;
}

}  // namespace flockfork
