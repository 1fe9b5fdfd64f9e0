#include "job_service/records/job_rules.h"

namespace flockfork {
namespace {

using proto::JobSummary;

void SetFailureReason(proto::JobRecord& record, const std::string& reason) {
  record.mutable_summary()->set_failure_reason(reason.substr(0, kMaxLogTailBytes));
}

void FenceController(StoredJob& job) {
  job.record.set_epoch(job.record.epoch() + 1);
  job.has_controller = false;
}

void FailAttempt(StoredJob& job, const std::string& reason, int64_t now_unix_us) {
  proto::JobRecord& record = job.record;
  FenceController(job);
  record.add_failed_host_names(record.controller_host_name());
  record.set_failed_attempt_count(record.failed_attempt_count() + 1);
  if (record.failed_attempt_count() < kMaxControllerAttempts) return;
  if (record.has_ending_state()) {
    SetFailureReason(record, absl::StrCat(record.summary().failure_reason(),
                                          "; its partial output can remain: ", reason));
    return FinalizeJob(job, record.ending_state(), now_unix_us);
  }
  record.clear_failed_attempt_count();
  record.clear_failed_host_names();
  RequestJobEnd(job, JobSummary::FAILED, reason, now_unix_us);
}

void CopyProgress(const proto::JobUpdate& update, proto::JobRecord& record) {
  JobSummary& summary = *record.mutable_summary();
  summary.set_read_count(update.read_count());
  summary.set_cpu_us(update.cpu_us());
  summary.set_fork_id(update.fork_id());
  record.set_has_clones(update.started_unix_us() != 0);
  if (record.has_clones() && summary.state() == JobSummary::QUEUED) {
    summary.set_state(JobSummary::RUNNING);
    summary.set_started_unix_us(update.started_unix_us());
  }
  *record.mutable_artifacts() = update.artifacts();
  record.set_log_tail(TruncateLog(update.log_tail()));
}

JobSummary::State SelectFinalState(const proto::JobRecord& record, JobSummary::State reported) {
  if (reported == JobSummary::SUCCEEDED) return reported;
  if (record.ending_state() == JobSummary::KILLED) return JobSummary::KILLED;
  return reported == JobSummary::KILLED || reported == JobSummary::UNKNOWN ? reported
                                                                           : JobSummary::FAILED;
}

}  // namespace

void FinalizeJob(StoredJob& job, JobSummary::State state, int64_t now_unix_us) {
  proto::JobRecord record;
  JobSummary& summary = *record.mutable_summary() = job.record.summary();
  summary.set_state(state);
  summary.set_finished_unix_us(now_unix_us);
  if (state == JobSummary::SUCCEEDED) summary.clear_failure_reason();
  record.set_log_tail(job.record.log_tail());
  job.record = std::move(record);
  job.has_controller = false;
}

absl::Status ClaimJob(StoredJob& job, const std::string& host_name) {
  if (job.IsFinal() || job.has_controller || !(job.IsDetached() || job.record.has_ending_state())) {
    return absl::AbortedError(absl::StrCat("job ", job.GetJobId(), " needs no controller"));
  }
  FenceController(job);
  job.record.set_controller_host_name(host_name);
  job.record.set_has_clones(false);
  job.has_controller = true;
  return absl::OkStatus();
}

absl::Status ApplyJobUpdate(StoredJob& job, uint64_t epoch, const proto::JobUpdate& update,
                            int64_t now_unix_us) {
  proto::JobRecord& record = job.record;
  const bool is_submitter = epoch == 0 && !job.IsDetached();
  const bool is_current = is_submitter
                              ? record.ending_state() != JobSummary::KILLED || update.is_final()
                              : epoch != 0 && epoch == record.epoch();
  if (job.IsFinal() || !is_current) {
    return absl::CancelledError(absl::StrCat("epoch ", epoch, " of the job has ended"));
  }
  if (is_submitter && record.ending_state() == JobSummary::UNKNOWN) {
    FenceController(job);
    record.clear_ending_state();
    record.mutable_summary()->clear_failure_reason();
  }
  job.has_controller = true;
  CopyProgress(update, record);

  const bool has_failed = update.is_final() || update.state() == JobSummary::FAILED;
  if (has_failed && !record.has_ending_state()) SetFailureReason(record, update.failure_reason());
  if (update.is_final()) {
    FinalizeJob(job, SelectFinalState(record, update.state()), now_unix_us);
  } else if (is_submitter) {
    return absl::OkStatus();
  } else if (update.requests_retry() && record.ending_state() == JobSummary::UNKNOWN) {
    FenceController(job);  // The submitter is still alive.
    record.clear_ending_state();
    record.mutable_summary()->clear_failure_reason();
  } else if (update.requests_retry()) {
    FailAttempt(job, update.failure_reason(), now_unix_us);
  } else if (has_failed && !record.has_ending_state()) {
    record.set_ending_state(JobSummary::FAILED);
  }
  return absl::OkStatus();
}

void RequestJobEnd(StoredJob& job, JobSummary::State state, const std::string& reason,
                   int64_t now_unix_us) {
  proto::JobRecord& record = job.record;
  if (job.IsFinal()) return;
  const bool is_new = !record.has_ending_state() ||
                      (record.ending_state() == JobSummary::UNKNOWN && state == JobSummary::KILLED);
  if (is_new) {
    record.set_ending_state(state);
    SetFailureReason(record, reason);
  }
  // No daemon can act for a confined submitter, which therefore cleans up by itself.
  const bool is_confined = record.process_credentials().empty();
  const bool has_started = !job.IsDetached() || record.epoch() != 0;
  if (!has_started || (is_confined && !job.has_controller)) {
    FinalizeJob(job, record.ending_state(), now_unix_us);
  } else if (is_new && !is_confined) {
    FenceController(job);
  }
}

std::string TruncateLog(const std::string& log) {
  if (log.size() <= kMaxLogTailBytes) return log;
  const size_t offset = log.size() - kMaxLogTailBytes;
  const size_t line_end = log.find('\n', offset - 1);
  return log.substr(line_end < log.size() - 1 ? line_end + 1 : offset);
}

}  // namespace flockfork
