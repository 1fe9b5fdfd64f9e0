#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <string>

#include "base/time.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Describes a timerfd of a paused guest. `listed_info` is its fdinfo text of `listing_time` or
// earlier, and `read_info` returns the current one.
absl::StatusOr<proto::OpenFile::Timer> DescribeTimer(
    absl::string_view listed_info, TimePoint listing_time,
    const std::function<absl::StatusOr<std::string>()>& read_info);

// Returns the fdinfo text of the timerfd `fd`, with all expirations of a periodic timer counted.
absl::StatusOr<std::string> ReadTimerInfo(int fd);

}  // namespace flockfork
