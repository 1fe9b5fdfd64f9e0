#pragma once

#include <string_view>

namespace flockfork {

// Precedes the payload of every task of a job with collected or merged files. No segment count or
// encoding request starts with these bytes.
inline constexpr std::string_view kCollectionRequest = "COLLECT:";
// Follows it if the temporary files that a task leaves are collected too.
inline constexpr std::string_view kTemporaryCollectionRequest = "TEMPORARY:";

// Removes `request` from the start of `payload`. Returns whether it was there.
inline bool TakeCollectionRequest(std::string_view& payload,
                                  std::string_view request = kCollectionRequest) {
  if (!payload.starts_with(request)) return false;
  payload.remove_prefix(request.size());
  return true;
}

}  // namespace flockfork
