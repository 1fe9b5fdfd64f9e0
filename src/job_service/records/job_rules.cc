#include "job_service/records/job_rules.h"

#include <algorithm>

namespace flockfork {
namespace {

using proto::JobSummary;

constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 15s;
// Exceeds the storage's own retries. A longer epoch has also waited for hosts or run long tasks.
constexpr Duration kMaxCountedEpochDuration = 3min;
constexpr Duration kFirstStallTimeout = 30s;
constexpr int kMaxFailedHostCount = 64;

void SetFailureReason(proto::JobRecord& record, const std::string& reason) {
  record.mutable_summary()->set_failure_reason(reason.substr(0, kMaxLogTailBytes));
}

bool MayCommit(const proto::JobRecord& record) {
  return record.artifacts().is_committing() || record.artifacts().may_commit();
}

void ClearRetries(proto::JobRecord& record) {
  record.clear_retry_count();
  record.clear_error_ms();
}

void ClearFailedAttempts(proto::JobRecord& record) {
  ClearRetries(record);
  record.clear_failed_attempt_count();
  // The cleanup of an attached job starts on its submitting host.
  if (!record.summary().is_detached()) record.clear_failed_host_names();
}

void AddFailedHost(proto::JobRecord& record) {
  auto& names = *record.mutable_failed_host_names();
  names.erase(std::remove(names.begin(), names.end(), record.controller_host_name()), names.end());
  if (names.size() >= kMaxFailedHostCount) names.erase(names.begin());
  record.add_failed_host_names(record.controller_host_name());
}

void FenceController(StoredJob& job) {
  job.record.set_epoch(job.record.epoch() + 1);
  job.has_controller = false;
}

// Nobody has fenced the output, so the ending state holds only for a job that cannot commit.
void FinalizeWithoutCleanup(StoredJob& job, int64_t now_unix_us) {
  FinalizeJob(job, MayCommit(job.record) ? JobSummary::UNKNOWN : job.record.ending_state(),
              now_unix_us);
}

void RestoreSubmitter(StoredJob& job) {
  FenceController(job);
  job.record.clear_ending_state();
  job.record.clear_is_submitter_replaced();
  job.record.mutable_summary()->clear_failure_reason();
  if (!job.record.submitter_host_name().empty()) {
    job.record.set_controller_host_name(job.record.submitter_host_name());
  }
  ClearFailedAttempts(job.record);
}

void FailAttempt(StoredJob& job, const std::string& reason, int64_t now_unix_us) {
  proto::JobRecord& record = job.record;
  record.set_failed_attempt_count(record.failed_attempt_count() + 1);
  if (record.failed_attempt_count() < kMaxControllerAttempts) return;
  if (record.has_ending_state()) {
    SetFailureReason(record, absl::StrCat(record.summary().failure_reason(),
                                          "; its partial output can remain: ", reason));
    FinalizeWithoutCleanup(job, now_unix_us);
    const std::string effect =
        record.fence_error().empty() ? "its partial output can remain" : record.fence_error();
    return record.set_fence_error(absl::StrCat(effect, ": ", reason.substr(0, kMaxLogTailBytes)));
  }
  RequestJobEnd(job, JobSummary::FAILED, reason, now_unix_us);
}

// Adds durations instead of comparing clocks, so that neither a power cut nor a skew counts.
void RetryJob(StoredJob& job, const proto::JobUpdate& update, int64_t now_unix_us) {
  proto::JobRecord& record = job.record;
  const std::string reason = update.failure_reason().substr(0, kMaxLogTailBytes);
  FenceController(job);
  AddFailedHost(record);
  record.set_wait_reason(absl::StrFormat("waiting to start again after an error on %s: %s",
                                         record.controller_host_name(), reason));
  if (record.has_ending_state() || update.retry_cause() == proto::JobUpdate::CRASH ||
      update.retry_cause() == proto::JobUpdate::MISMATCH) {
    return FailAttempt(job, reason, now_unix_us);
  }
  if (update.retry_cause() == proto::JobUpdate::POOL_FAULT) {
    record.set_wait_reason("waiting, because " + reason);
  } else if (update.retry_cause() == proto::JobUpdate::STALL) {
    record.set_stall_count(record.stall_count() + 1);
  } else if (record.retry_count() > 0) {
    const Duration epoch_duration =
        std::min<Duration>(update.epoch_ms() * 1ms, kMaxCountedEpochDuration);
    record.set_error_ms(record.error_ms() + (GetRetryDelay(record) + epoch_duration) / 1ms);
  }
  record.set_retry_count(record.retry_count() + 1);
  const uint64_t timeout_ms =
      record.retry_timeout_ms() != 0 ? record.retry_timeout_ms() : kDefaultJobRetryTimeout / 1ms;
  if (record.error_ms() < timeout_ms) return;
  RequestJobEnd(job, JobSummary::FAILED,
                absl::StrFormat("%s; no attempt has made progress in job_retry_timeout_seconds=%g",
                                reason, static_cast<double>(timeout_ms) / 1e3),
                now_unix_us);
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
  if (update.written_task_count() > record.max_written_task_count()) {
    record.set_max_written_task_count(update.written_task_count());
    ClearRetries(record);
  }
  if (record.has_clones() || !update.stall_reason().empty()) {
    record.set_wait_reason(update.stall_reason().substr(0, kMaxLogTailBytes));
  }
  *record.mutable_artifacts() = update.artifacts();
  record.set_log_tail(TruncateLog(update.log_tail()));
}

JobSummary::State SelectFinalState(const proto::JobRecord& record, JobSummary::State reported) {
  if (reported == JobSummary::SUCCEEDED || reported == JobSummary::UNKNOWN) return reported;
  return reported == JobSummary::KILLED || record.ending_state() == JobSummary::KILLED
             ? JobSummary::KILLED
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
  record.set_is_submitter_replaced(job.record.is_submitter_replaced());
  if (state == JobSummary::UNKNOWN && MayCommit(job.record)) {
    record.set_fence_error(
        "its output may have been published, and the pool cannot keep it from being published");
  }
  job.record = std::move(record);
  job.has_controller = false;
}

Duration GetRetryDelay(const proto::JobRecord& record) {
  const uint32_t count = record.retry_count() + record.failed_attempt_count();
  if (count < 2) return 0s;
  return std::min(kMinRetryDelay * (1 << std::min(count - 2, 8U)), kMaxRetryDelay);
}

Duration GetStallTimeout(const proto::JobRecord& record) {
  return kFirstStallTimeout * (1 << 2 * std::min(record.stall_count(), 8U));
}

absl::Status ClaimJob(StoredJob& job, const std::string& host_name) {
  if (job.IsFinal() || job.has_controller || !(job.IsDetached() || job.record.has_ending_state())) {
    return absl::AbortedError(absl::StrCat("job ", job.GetJobId(), " needs no controller"));
  }
  FenceController(job);
  job.record.set_controller_host_name(host_name);
  job.record.set_has_clones(false);
  job.record.set_is_submitter_replaced(!job.IsDetached());
  job.has_controller = true;
  return absl::OkStatus();
}

absl::Status ApplyJobUpdate(StoredJob& job, uint64_t epoch, const proto::JobUpdate& update,
                            int64_t now_unix_us) {
  proto::JobRecord& record = job.record;
  const bool is_submitter = epoch == 0 && !job.IsDetached();
  const bool is_replaced =
      record.is_submitter_replaced() && record.ending_state() != JobSummary::UNKNOWN;
  const bool is_current =
      is_submitter ? !is_replaced || update.is_final() : epoch != 0 && epoch == record.epoch();
  if (job.IsFinal() || !is_current) {
    return absl::CancelledError(absl::StrCat("epoch ", epoch, " of the job has ended"));
  }
  if (is_submitter && record.ending_state() == JobSummary::UNKNOWN) RestoreSubmitter(job);
  job.has_controller = true;
  if (is_submitter && job.has_kill_request) {
    RequestJobEnd(job, JobSummary::KILLED, kJobKillReason, now_unix_us);
  }
  CopyProgress(update, record);

  const bool has_failed = update.is_final() || update.state() == JobSummary::FAILED;
  if (has_failed && !record.has_ending_state()) SetFailureReason(record, update.failure_reason());
  if (update.is_final() && is_submitter && update.state() == JobSummary::UNKNOWN) {
    if (!record.has_ending_state()) record.set_ending_state(JobSummary::FAILED);
    record.set_has_submitter_ended(true);
    ReplaceSubmitter(job, now_unix_us);  // The storage may have the outcome.
  } else if (update.is_final()) {
    if (is_submitter) record.clear_is_submitter_replaced();
    FinalizeJob(job, SelectFinalState(record, update.state()), now_unix_us);
  } else if (is_submitter) {
    return absl::OkStatus();
  } else if (update.has_live_submitter() && record.ending_state() == JobSummary::UNKNOWN) {
    RestoreSubmitter(job);
  } else if (update.requests_retry()) {
    RetryJob(job, update, now_unix_us);
  } else if (has_failed && !record.has_ending_state()) {
    record.set_ending_state(JobSummary::FAILED);
  }
  return absl::OkStatus();
}

void RequestJobEnd(StoredJob& job, JobSummary::State state, const std::string& reason,
                   int64_t now_unix_us) {
  proto::JobRecord& record = job.record;
  const bool is_kill = state == JobSummary::KILLED;
  // Its `map` can commit only after it has returned, and then finds the kill request.
  if (is_kill && record.summary().state() == JobSummary::UNKNOWN &&
      record.is_submitter_replaced() && record.fence_error().empty()) {
    SetFailureReason(record, reason);
    return FinalizeJob(job, state, now_unix_us);
  }
  if (job.IsFinal()) return;
  const bool is_new =
      !record.has_ending_state() || (is_kill && record.ending_state() == JobSummary::UNKNOWN);
  if (is_new) {
    record.set_ending_state(state);
    SetFailureReason(record, reason);
    ClearFailedAttempts(record);
  }
  if (!job.IsDetached()) {
    const bool needs_controller = record.is_submitter_replaced() ? is_new : !job.has_controller;
    if (needs_controller) ReplaceSubmitter(job, now_unix_us);
  } else if (record.epoch() == 0) {
    FinalizeJob(job, record.ending_state(), now_unix_us);
  } else if (is_new) {
    FenceController(job);
  }
}

void ReplaceSubmitter(StoredJob& job, int64_t now_unix_us) {
  job.record.set_is_submitter_replaced(true);
  // No daemon can act for a confined submitter.
  if (job.record.process_credentials().empty()) return FinalizeWithoutCleanup(job, now_unix_us);
  FenceController(job);
}

std::string TruncateLog(const std::string& log) {
  if (log.size() <= kMaxLogTailBytes) return log;
  const size_t offset = log.size() - kMaxLogTailBytes;
  const size_t line_end = log.find('\n', offset - 1);
  return log.substr(line_end < log.size() - 1 ? line_end + 1 : offset);
}

}  // namespace flockfork
