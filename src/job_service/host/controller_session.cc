#include "job_service/host/controller_session.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/fd_wait.h"
#include "client/framing.h"
#include "job_service/host/pool_faults.h"

namespace flockfork {
namespace {

using proto::JobSummary;

constexpr std::chrono::milliseconds kPollInterval = 250ms;

absl::Status RequireRecord(StoredJob& job) {
  return job.revision != 0 ? absl::OkStatus() : absl::CancelledError("the job has been removed");
}

}  // namespace

bool ControllerSession::ReceiveUpdates(int socket_fd) {
  std::array<pollfd, 2> entries = {{{socket_fd, POLLIN}, {event_.Get(), POLLIN}}};
  poll(entries.data(), entries.size(), kPollInterval.count());
  if (eventfd_t count = 0; eventfd_read(event_.Get(), &count) == 0) stored_lease_id_ = 0;
  while (!IsLastUpdate() && WaitForFdEvents(socket_fd, POLLIN, Clock::now())) {
    proto::JobUpdate update;
    stored_lease_id_ = 0;
    // A paused controller can stop within a frame.
    if (!ReceiveFrame(socket_fd, update, kMaxJobUpdateBytes, 24h).ok()) return false;
    update.DiscardUnknownFields();
    if (epoch_ == 0) update.clear_requests_retry();
    update_ = std::move(update);
  }
  return true;
}

absl::Status ControllerSession::StoreUpdate(int socket_fd, JobStore::Change prepare) {
  const int64_t lease_id = context_.registry.GetLeaseId();
  if (stored_lease_id_ == lease_id) return absl::OkStatus();
  proto::JobReply reply;
  const auto apply_update = [&](StoredJob& job) {
    absl::Status status = prepare(job);
    if (status.ok()) status = ApplyJobUpdate(job, epoch_, update_, GetUnixMicroseconds());
    reply.set_is_killed(epoch_ == 0 && job.record.ending_state() == JobSummary::KILLED);
    reply.set_has_final_record(!status.ok() && (job.revision == 0 || job.IsFinal()));
    return status;
  };
  absl::Status status = JobStore(context_.etcd)
                            .UpdateJob(job_id_, lease_id, apply_update, GetEtcdDeadline())
                            .status();
  if (absl::IsDataLoss(status)) {
    spdlog::error("job_id={} {}", job_id_, status.ToString());
    status = epoch_ == 0 ? absl::OkStatus() : absl::CancelledError();
  }
  if (!status.ok() && !absl::IsCancelled(status)) return status;
  stored_lease_id_ = lease_id;
  reply.set_stored_sequence_number(update_.sequence_number());
  if (!status.ok()) reply.set_is_killed(true);
  SendFrame(socket_fd, reply).IgnoreError();
  return status;
}

void ControllerSession::StoreLastUpdate(int socket_fd, JobStore::Change prepare) {
  stored_lease_id_ = 0;
  while (!StoreUpdate(socket_fd, prepare).ok() && stored_lease_id_ == 0) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

void ControllerSession::ServeSubmitter(int socket_fd, const proto::JobRecord& record,
                                       const std::function<void()>& on_long_job) {
  bool is_killed = false;
  const auto create_record = [&](StoredJob& job) {
    if (job.revision != 0 && (job.IsDetached() || job.record.summary().container_id() !=
                                                      record.summary().container_id())) {
      return absl::CancelledError("another job has this ID");
    }
    if (is_killed || job.has_kill_request) FF_RETURN_IF_ERROR(RequireRecord(job));
    if (job.revision == 0 || job.record.summary().state() == JobSummary::UNKNOWN) {
      job.record = record;
    }
    return absl::OkStatus();
  };
  for (TimePoint long_job_time = Clock::now() + kPollInterval;
       ReceiveUpdates(socket_fd) && !IsLastUpdate();) {
    is_killed |= absl::IsCancelled(StoreUpdate(socket_fd, create_record));
    if (Clock::now() < long_job_time) continue;
    long_job_time = TimePoint::max();
    on_long_job();
  }
  if (!IsLastUpdate()) {
    // Its cleanup process can have ended too, so the pool deletes the files that it has recorded.
    proto::JobArtifacts& artifacts = *update_.mutable_artifacts();
    const bool has_files = !artifacts.destination().empty() || !artifacts.temporary_paths().empty();
    if (!artifacts.is_committing()) artifacts.clear_may_commit();
    update_.set_is_final(true);
    update_.set_state(artifacts.is_committing() || has_files ? JobSummary::UNKNOWN
                                                             : JobSummary::FAILED);
    if (update_.failure_reason().empty()) {
      update_.set_failure_reason("the process of `flockfork map` was killed or has crashed");
    }
  }
  StoreLastUpdate(socket_fd, create_record);
  if (update_.state() == JobSummary::UNKNOWN) on_long_job();
}

absl::StatusOr<proto::JobRecord> ControllerSession::ClaimEpoch(int64_t revision,
                                                               Duration retry_timeout) {
  const auto claim_job = [&](StoredJob& job) {
    FF_RETURN_IF_ERROR(RequireRecord(job));
    // An earlier try with an unknown outcome can have taken effect.
    if (epoch_ != 0 && job.record.epoch() == epoch_ && job.has_controller &&
        job.record.controller_host_name() == context_.GetHostName()) {
      return absl::OkStatus();
    }
    if (job.revision != revision) return absl::AbortedError("the job's record has changed");
    FF_RETURN_IF_ERROR(ClaimJob(job, context_.GetHostName()));
    job.record.set_retry_timeout_ms(std::max<int64_t>(retry_timeout / 1ms, 1));
    epoch_ = job.record.epoch();
    return absl::OkStatus();
  };
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    stored_lease_id_ = context_.registry.GetLeaseId();
    absl::StatusOr<StoredJob> job =
        JobStore(context_.etcd).UpdateJob(job_id_, stored_lease_id_, claim_job, GetEtcdDeadline());
    if (absl::IsUnavailable(job.status())) continue;
    FF_RETURN_IF_ERROR(job.status());
    update_ = MakeInitialUpdate(job->record);
    update_.set_log_tail(job->record.log_tail());
    claim_time_ = Clock::now();
    return claimed_record_ = std::move(job->record);
  }
}

void ControllerSession::ServeProcess(const ControllerProcess& process,
                                     ControllerWatchdog& watchdog) {
  const int socket_fd = process.GetSocketFd();
  const std::string earlier_log = update_.log_tail();
  while (true) {
    const bool is_open = ReceiveUpdates(socket_fd);
    update_.set_log_tail(earlier_log + process.ReadLogTail());
    if (!is_open) {
      return FailEpoch(absl::UnavailableError("its controller was killed or has crashed"),
                       proto::JobUpdate::CRASH);
    }
    if (update_.is_final()) return StoreLastUpdate(socket_fd, RequireRecord);
    if (update_.requests_retry()) {
      const bool is_mismatch = update_.retry_cause() == proto::JobUpdate::MISMATCH;
      return StoreRetryRequest(socket_fd,
                               is_mismatch ? proto::JobUpdate::MISMATCH : proto::JobUpdate::ERROR);
    }
    if (const absl::Status status = watchdog.CheckController(update_); !status.ok()) {
      absl::StrAppend(update_.mutable_log_tail(), "flockfork: ", status.message(), "\n");
      if (absl::IsFailedPrecondition(status))
        return FailEpoch(status, proto::JobUpdate::POOL_FAULT);
      return FailEpoch(status, absl::IsDeadlineExceeded(status) ? proto::JobUpdate::STALL
                                                                : proto::JobUpdate::ERROR);
    }
    if (absl::IsCancelled(StoreUpdate(socket_fd, RequireRecord))) return;
  }
}

void ControllerSession::StoreRetryRequest(int socket_fd, proto::JobUpdate::RetryCause cause) {
  if (cause == proto::JobUpdate::ERROR && !claimed_record_.has_ending_state()) {
    if (const absl::Status fault = FindPoolFault(context_, claimed_record_, claim_time_);
        !fault.ok()) {
      cause = proto::JobUpdate::POOL_FAULT;
      update_.set_failure_reason(std::string(fault.message()));
    }
  }
  update_.set_retry_cause(cause);
  update_.set_epoch_ms((Clock::now() - claim_time_) / 1ms);
  StoreLastUpdate(socket_fd, RequireRecord);
}

void ControllerSession::FailEpoch(const absl::Status& error, proto::JobUpdate::RetryCause cause) {
  spdlog::warn("job_id={} epoch={} failed: {}", job_id_, epoch_, error.ToString());
  update_.set_requests_retry(true);
  update_.set_failure_reason(std::string(error.message()));
  StoreRetryRequest(/*socket_fd=*/-1, cause);
}

}  // namespace flockfork
