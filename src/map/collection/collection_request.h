#pragma once

#include <string_view>

namespace flockfork {

// Precedes the payload of every task of a job with --collect-directory. No segment count or
// encoding request starts with these bytes.
inline constexpr std::string_view kCollectionRequest = "COLLECT:";

// Removes kCollectionRequest from the start of `payload`. Returns whether it was there.
inline bool TakeCollectionRequest(std::string_view& payload) {
  if (!payload.starts_with(kCollectionRequest)) return false;
  payload.remove_prefix(kCollectionRequest.size());
  return true;
}

}  // namespace flockfork
