#pragma once

#include <optional>

#include "genomics/reads/task_cutter.h"
#include "map/job/job_queue.h"
#include "map/job/split_check.h"
#include "proto/map.pb.h"

namespace flockfork {

// Runs CheckSplitIndependence as tasks of `queue`.
absl::StatusOr<SplitCheckResult> RunSplitCheck(const proto::ProgramDescription& program,
                                               std::optional<uint64_t> header_line_count,
                                               TaskCutter& cutter, JobQueue& queue);

}  // namespace flockfork
