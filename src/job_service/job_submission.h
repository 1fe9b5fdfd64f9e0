#pragma once

#include "job_service/job_session.h"

namespace flockfork {

// Accepts the detached job of `call`, whose new record is `record`. Returns its summary, or that of
// an earlier job with its ID or key.
absl::StatusOr<proto::JobSummary> SubmitJob(JobHost& host, const JobCaller& caller,
                                            const proto::JobCall& call, proto::JobRecord record);

}  // namespace flockfork
