#pragma once

#include <absl/strings/match.h>

#include <string>

#include "base/url_redaction.h"

namespace flockfork {

inline bool IsS3Url(const std::string& name) { return absl::StartsWithIgnoreCase(name, "s3://"); }

inline bool IsHttpUrl(const std::string& name) {
  return absl::StartsWithIgnoreCase(name, "http://") ||
         absl::StartsWithIgnoreCase(name, "https://");
}

inline bool IsUrl(const std::string& name) { return IsS3Url(name) || IsHttpUrl(name); }

}  // namespace flockfork
