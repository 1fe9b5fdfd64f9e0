#pragma once

#include <cstdint>

#include "proto/files.pb.h"

namespace flockfork {

// A read shows the lag of a file server's clock only once after each write, so this process keeps
// the result for all forks. Both are thread-safe, and both times are by this host's clock.

// The file with `version` got that version at `earliest_time_ns` or later.
void RecordChangeTime(const proto::InodeVersion& version, int64_t earliest_time_ns);
bool HasChangeTimeSince(const proto::InodeVersion& version, int64_t time_ns);

}  // namespace flockfork
