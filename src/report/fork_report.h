#pragma once

#include <span>
#include <string>

#include "proto/admin.pb.h"

namespace flockfork {

// Returns an HTML page without scripts or external resources: a timeline of every attempt and task,
// and of page delivery and stalls. Running attempts extend to `now_unix_us`.
std::string RenderForkReport(const proto::ForkDetails& fork,
                             std::span<const proto::TaskTimeline> timelines, int64_t now_unix_us);

}  // namespace flockfork
