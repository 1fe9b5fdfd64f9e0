// Records what a job with --job-key was asked to do, and compares a repetition with that.
#pragma once

#include "map/detached/submission.h"
#include "proto/job_request.pb.h"

namespace flockfork {

// `program` describes the parent of the job, and submission.options have their credentials.
absl::StatusOr<proto::JobRequest> DescribeNewRequest(const DetachedSubmission& submission,
                                                     const proto::ProgramDescription& program);

// Returns AlreadyExists, with the differences, unless `submission` asks for the same output as
// `earlier_job`, which has its key and its paths. Runs no program.
absl::Status CheckRepeatedRequest(const DetachedSubmission& submission,
                                  const proto::JobSummary& earlier_job);

}  // namespace flockfork
