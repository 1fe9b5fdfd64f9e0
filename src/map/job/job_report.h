#pragma once

#include <string>

#include "map/job/job_state.h"

namespace flockfork {

// Counts each mate as a read.
uint64_t CountWrittenReads(const JobProgress& progress);
uint64_t CountRepeatedTasks(const JobProgress& progress);
// Returns the program's CPU time in the task runs that counted, and the highest peak of a clone.
ff_process_usage ComputeJobUsage(const JobProgress& progress);

// Returns the JSON of `--report` for a job that has succeeded.
std::string FormatJobReport(const JobProgress& progress);

}  // namespace flockfork
