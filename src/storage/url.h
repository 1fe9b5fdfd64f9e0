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

// Returns a URL without its user, password, query and fragment, and a path unchanged. An S3 URL has
// no query or fragment.
inline std::string RedactUrl(const std::string& name) {
  const size_t scheme_end = name.find("://");
  if (scheme_end >= name.find_first_of("?#")) return name;
  const size_t start = scheme_end + 3;
  std::string authority = name.substr(start, name.find_first_of("/?#", start) - start);
  size_t host_start = authority.rfind('@') + 1;
  // What follows a colon is no port, so it starts a password that has one of those delimiters.
  const size_t colon = authority.find(':', host_start);
  if (colon != std::string::npos && authority[host_start] != '[' &&
      (IsS3Url(name) || colon + 1 == authority.size() ||
       authority.find_first_not_of("0123456789", colon + 1) != std::string::npos)) {
    host_start = name.substr(start).rfind('@') + 1;
  }
  const std::string url = name.substr(0, start) + name.substr(start + host_start);
  return IsS3Url(name) ? url : url.substr(0, url.find_first_of("?#"));
}

}  // namespace flockfork
