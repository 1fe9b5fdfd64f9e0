#pragma once

#include <optional>

#include "genomics/reads/task_cutter.h"
#include "map/checks/split_check.h"
#include "map/job/job_queue.h"
#include "proto/filter.pb.h"
#include "proto/map.pb.h"

namespace flockfork {

// Returns the whole output of each task, or Aborted if the program fails on one.
absl::StatusOr<std::vector<SampleOutput>> RunSampleTasks(JobQueue& queue,
                                                         std::vector<TaskPayload> payloads);

// Adds the stages of `filters` to the task of `payload`.
void AddFilters(const proto::TaskFilters& filters, TaskPayload& payload);

// Runs CheckSplitIndependence as tasks of `queue`, for those of the program and its filters that no
// profile vouches for.
absl::StatusOr<SplitCheckResult> RunSplitCheck(const proto::ProgramDescription& program,
                                               const proto::TaskFilters& filters,
                                               std::optional<uint64_t> header_line_count,
                                               TaskCutter& cutter, JobQueue& queue);

}  // namespace flockfork
