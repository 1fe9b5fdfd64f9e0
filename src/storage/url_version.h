// Tells from a reply's headers which version of an input its bytes have.
#pragma once

#include "storage/http/http_client.h"

namespace flockfork {

enum class VersionMatch : uint8_t { kSame, kOther, kUnknown };

inline bool IsStrongEtag(const std::string& etag) {
  return !etag.empty() && !etag.starts_with("W/");
}

// Returns the size of the whole resource, if `response` states it.
std::optional<uint64_t> FindResourceSize(const HttpResponse& response);

// Returns whether the resource can still change without getting another Last-Modified, which has a
// resolution of 1 s.
bool HasRecentModification(const HttpResponse& response);

// A cache can weaken or drop an ETag. Another ETag is always another version, even with the same
// size and time, as after two writes in one second.
VersionMatch CompareVersions(const proto::Location& location, const proto::Location& other);
VersionMatch CompareVersions(const proto::Location& location, const HttpResponse& response);

}  // namespace flockfork
