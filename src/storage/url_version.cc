#include "storage/url_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

namespace flockfork {

std::optional<uint64_t> FindResourceSize(const HttpResponse& response) {
  // A transfer encoding overrides the length.
  std::string text =
      response.headers.contains("transfer-encoding") ? "" : response.GetHeader("content-length");
  if (response.status_code != 200 || response.headers.contains("content-range")) {
    text = response.GetHeader("content-range");
    text.erase(0, text.find('/')).erase(0, 1);
  }
  uint64_t size_bytes = 0;
  return absl::SimpleAtoi(text, &size_bytes) ? std::optional(size_bytes) : std::nullopt;
}

bool HasRecentModification(const HttpResponse& response) {
  const std::optional<absl::Time> modification_time = response.ParseTime("last-modified");
  return modification_time >= response.ParseTime("date").value_or(absl::InfiniteFuture());
}

VersionMatch CompareVersions(const proto::Location& location, const proto::Location& other) {
  if (location.size_bytes() != other.size_bytes()) return VersionMatch::kOther;
  const bool has_etags = !location.etag().empty() && !other.etag().empty();
  if (has_etags &&
      absl::StripPrefix(location.etag(), "W/") != absl::StripPrefix(other.etag(), "W/")) {
    return VersionMatch::kOther;
  }
  if (IsStrongEtag(location.etag()) && IsStrongEtag(other.etag())) return VersionMatch::kSame;
  if (!location.last_modified().empty() && !other.last_modified().empty()) {
    return location.last_modified() == other.last_modified() ? VersionMatch::kSame
                                                             : VersionMatch::kOther;
  }
  // A server whose own ETag is weak can give it to other bytes.
  return has_etags && (IsStrongEtag(location.etag()) || IsStrongEtag(other.etag()))
             ? VersionMatch::kSame
             : VersionMatch::kUnknown;
}

VersionMatch CompareVersions(const proto::Location& location, const HttpResponse& response) {
  const std::optional<uint64_t> size_bytes = FindResourceSize(response);
  // A cache that compresses a reply weakens its ETag, and removes its length.
  if (!size_bytes.has_value() && response.headers.contains("content-encoding")) {
    return VersionMatch::kUnknown;
  }
  proto::Location version;
  version.set_size_bytes(size_bytes.value_or(location.size_bytes()));
  version.set_etag(response.GetHeader("etag"));
  version.set_last_modified(response.GetHeader("last-modified"));
  return CompareVersions(location, version);
}

}  // namespace flockfork
