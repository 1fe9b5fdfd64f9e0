#pragma once

#include <span>
#include <string>

#include "proto/jobs.pb.h"

namespace flockfork {

// Returns the HTML section with one row of task runs for each host of the fork, or an empty string
// if there are no `timelines`.
std::string RenderTaskSection(const proto::ForkRecord& record,
                              std::span<const proto::TaskTimeline> timelines);

}  // namespace flockfork
