#pragma once

#include <optional>

#include "genomics/reads/task_cutter.h"
#include "map/checks/split_check.h"
#include "map/job/job_queue.h"
#include "proto/map.pb.h"

namespace flockfork {

// Returns the whole output of each task, or Aborted if the program fails on one.
absl::StatusOr<std::vector<SampleOutput>> RunSampleTasks(JobQueue& queue,
                                                         std::vector<TaskPayload> payloads);

// Runs CheckSplitIndependence as tasks of `queue`.
absl::StatusOr<SplitCheckResult> RunSplitCheck(const proto::ProgramDescription& program,
                                               std::optional<uint64_t> header_line_count,
                                               TaskCutter& cutter, JobQueue& queue);

}  // namespace flockfork
