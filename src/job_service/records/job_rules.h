// The changes of a job's record. They do no I/O, and JobStore applies each one atomically.
#pragma once

#include <string>

#include "base/status.h"
#include "base/time.h"
#include "client/job_states.h"
#include "proto/job_calls.pb.h"

namespace flockfork {

// One host's fault or a passing outage only delays a detached job. A controller that ends early
//   - with its host, by a stall or during a fault of the pool is replaced without limit;
//   - with an error is replaced until errors have taken the job's retry timeout without progress;
//   - by a crash, at a replaced file or during a cleanup, uses one of kMaxControllerAttempts.
inline constexpr uint32_t kMaxControllerAttempts = 4;
inline constexpr Duration kDefaultJobRetryTimeout = 10min;

struct StoredJob {
  const std::string& GetJobId() const { return record.summary().job_id(); }
  bool IsDetached() const { return record.summary().is_detached(); }
  bool IsFinal() const { return IsFinalJobState(record.summary().state()); }

  proto::JobRecord record;
  int64_t revision = 0;           // Of the record. 0 if there is none.
  bool has_controller = false;    // Ends with the lease of the controller's host.
  bool has_kill_request = false;  // Of an attached job. It outlasts the record.
};

// Gives the job the final `state` at once, without a cleanup.
void FinalizeJob(StoredJob& job, proto::JobSummary::State state, int64_t now_unix_us);

// Returns the backoff between the end of the job's last controller and the start of the next.
Duration GetRetryDelay(const proto::JobRecord& record);

// Returns how long a controller's file system may stall. The job's own writes can be the cause, on
// each host in turn, so the time grows with each replacement until it exceeds theirs.
Duration GetStallTimeout(const proto::JobRecord& record);

// Gives the next epoch to a controller on `host_name`. Returns Aborted if the job needs none.
absl::Status ClaimJob(StoredJob& job, const std::string& host_name);

// Returns Cancelled, and changes nothing, if the controller of `epoch` must stop.
absl::Status ApplyJobUpdate(StoredJob& job, uint64_t epoch, const proto::JobUpdate& update,
                            int64_t now_unix_us);

// Stops the controller. The job gets `state` once a new controller has fenced its output. The `map`
// of an attached job does that itself, for as long as its host has a lease.
void RequestJobEnd(StoredJob& job, proto::JobSummary::State state, const std::string& reason,
                   int64_t now_unix_us);

// Makes the pool end an attached job, which has an ending state, without its `map`.
void ReplaceSubmitter(StoredJob& job, int64_t now_unix_us);

// Returns the last lines of `log` that fit kMaxLogTailBytes.
std::string TruncateLog(const std::string& log);

}  // namespace flockfork
