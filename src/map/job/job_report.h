#pragma once

#include <string>

#include "map/job/job_state.h"
#include "map/job/map_job.h"

namespace flockfork {

// Counts each mate as a read.
uint64_t CountWrittenReads(const JobProgress& progress);
uint64_t CountRepeatedTasks(const JobProgress& progress);
// Returns the program's CPU time in the task runs that counted, and the highest peak of a clone.
ff_process_usage ComputeJobUsage(const JobProgress& progress);

// Returns the JSON of `--report` for a job that has succeeded.
std::string FormatJobReport(const JobProgress& progress);

// Writes the report of a job that has failed, or was killed if `error` is Cancelled, and makes its
// record final. Does nothing if `error` is OK or the record is final.
void FinishFailedJob(const MapOptions& options, const JobProgress& progress,
                     const absl::Status& error);

}  // namespace flockfork
