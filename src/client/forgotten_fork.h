#pragma once

#include <absl/status/status.h>
#include <absl/strings/match.h>

namespace flockfork {

// Part of a daemon's NotFound error for a fork that has no tombstone, and is older than the last
// restore of etcd.
inline constexpr char kForgottenForkText[] = "is not in the backup from which etcd was restored";

inline bool IsForgottenForkError(const absl::Status& status) {
  return absl::IsNotFound(status) && absl::StrContains(status.message(), kForgottenForkText);
}

}  // namespace flockfork
