#include "job_service/job_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fd_wait.h"
#include "client/framing.h"
#include "job_service/host/submitter_check.h"
#include "job_service/job_submission.h"
#include "job_service/records/host_call.h"
#include "job_service/records/job_fork.h"
#include "proto/storage.pb.h"

namespace flockfork {
namespace {

using proto::JobCall;

constexpr Duration kMinReadInterval = 10ms;
constexpr Duration kMaxReadInterval = 500ms;
constexpr Duration kNotifyTimeout = 500ms;
constexpr Duration kMaxClockOffset = 24h;
constexpr size_t kMaxSummaryBytes = size_t{64} << 10;

// Returns how long the `map` of a killed job has to end it. The pool's own cleanup is the faster
// way only if `map` does not react, and if it can tell the job's outcome.
Duration GetSubmitterTimeout(const proto::JobRecord& record) {
  const proto::JobArtifacts& artifacts = record.artifacts();
  proto::Destination destination;
  destination.ParseFromString(artifacts.destination());
  const bool can_fence = !artifacts.may_commit() ||
                         (destination.has_shared_file() && !record.process_credentials().empty());
  return can_fence && !artifacts.is_discarding() ? 2s : 20s;
}

bool WaitsForSubmitter(const proto::JobRecord& record) {
  return !record.summary().is_detached() && record.has_ending_state() &&
         !record.is_submitter_replaced();
}

class JobSession {
 public:
  JobSession(JobHost& host, const JobCaller& caller)
      : host_(host), context_(host.GetContext()), caller_(caller) {}

  absl::Status ServeCall() {
    FF_RETURN_IF_ERROR(
        ReceiveFrame(caller_.connection_fd, call_, kMaxJobCallBytes, kAdminRequestTimeout));
    call_.DiscardUnknownFields();
    if (call_.operation() == JobCall::LIST) {
      return history_.ListJobs(MakeFilter(call_.state_mask()),
                               std::bind_front(&JobSession::SendSummaries, this));
    }
    const std::optional<uid_t> owner_uid = ParseJobOwner(GetJobId());
    if (!owner_uid.has_value()) return MakeJobNotFoundError(GetJobId());
    if (!caller_.peer.MayAccess(*owner_uid)) {
      return absl::PermissionDeniedError(absl::StrFormat(
          "permission denied: job %s belongs to uid %d; run as that user or as root", GetJobId(),
          *owner_uid));
    }
    switch (call_.operation()) {
      case JobCall::ATTACH:
        return AttachJob();
      case JobCall::SUBMIT:
        return AcceptJob();
      case JobCall::INSPECT:
        return SendRecord().status();
      case JobCall::WAIT:
        return WaitUntilFinal(/*is_kill=*/false).status();
      case JobCall::KILL:
        return KillJob();
      case JobCall::REMOVE:
        FF_RETURN_IF_ERROR(KillJob());
        return history_.RemoveJob(GetJobId());
      default:
        return absl::UnimplementedError(absl::StrCat("unknown job operation ", call_.operation()));
    }
  }

 private:
  const std::string& GetJobId() const { return call_.summary().job_id(); }

  absl::Status SendReply(const proto::JobReply& reply) const {
    return SendFrame(caller_.connection_fd, reply);
  }

  absl::Status SendSummaries(proto::JobReply reply) const {
    for (proto::JobSummary& summary : *reply.mutable_summaries()) summary.clear_request();
    return SendReply(reply);
  }

  JobFilter MakeFilter(uint32_t state_mask) const {
    const uid_t uid = caller_.peer.uid;
    return {uid == 0 ? std::nullopt : std::optional(uid), caller_.container_id, state_mask};
  }

  absl::StatusOr<proto::JobRecord> MakeNewRecord() const {
    const proto::JobSummary& given = call_.summary();
    // The request grows with the number of lanes, as the specification does.
    if (GetJobOwner(GetJobId()) != caller_.peer.uid ||
        given.ByteSizeLong() - given.request().size() > kMaxSummaryBytes ||
        GetJobId() > GenerateJobId(GetUnixMicroseconds() + ToMicroseconds(kMaxClockOffset), 0)) {
      return absl::InvalidArgumentError("the ID or the summary of the new job is invalid");
    }
    proto::JobRecord record;
    proto::JobSummary& summary = *record.mutable_summary() = given;
    summary.set_state(proto::JobSummary::QUEUED);
    summary.set_priority(std::clamp(given.priority(), -1, 1));
    summary.set_is_detached(call_.operation() == JobCall::SUBMIT);
    summary.set_container_id(caller_.container_id);
    if (!summary.is_detached()) summary.clear_job_key();
    if (summary.job_key().empty()) summary.clear_request();
    *record.mutable_demand() = call_.demand();
    return record;
  }

  absl::Status AttachJob() const {
    FF_ASSIGN_OR_RETURN(proto::JobRecord record, MakeNewRecord());
    record.set_controller_host_name(context_.GetHostName());
    record.set_submitter_host_name(context_.GetHostName());
    if (caller_.container_id.empty() && !host_.GetOptions().requires_slurm_allocation) {
      record.set_process_credentials(
          ReadSubmitterCredentials(caller_.connection_fd, caller_.peer).value_or(""));
    }
    return host_.ServeSubmitter(caller_.connection_fd, record);
  }

  absl::Status AcceptJob() const {
    FF_ASSIGN_OR_RETURN(proto::JobRecord record, MakeNewRecord());
    proto::JobReply reply;
    FF_ASSIGN_OR_RETURN(*reply.add_summaries(),
                        SubmitJob(host_, caller_, call_, std::move(record)));
    return SendReply(reply);
  }

  // Every access to an existing job starts here.
  absl::StatusOr<proto::JobRecord> SendRecord() const {
    FF_ASSIGN_OR_RETURN(proto::JobRecord record, history_.FindJob(GetJobId()));
    if (!MakeFilter(kAllJobStates).Matches(record.summary())) {
      return absl::PermissionDeniedError(absl::StrFormat(
          "permission denied: job %s does not belong to this container; run the command outside it",
          GetJobId()));
    }
    proto::JobReply reply;
    proto::JobRecord& visible = *reply.mutable_record() = record;
    visible.clear_artifacts();
    visible.clear_file_token();
    if (call_.operation() == JobCall::INSPECT) visible.set_wait_reason(DescribeWait(record));
    FF_RETURN_IF_ERROR(SendReply(reply));
    return record;
  }

  // The client prefers the reason of the job's fork.
  std::string DescribeWait(const proto::JobRecord& record) const {
    if (!record.summary().is_detached() || IsFinalJobState(record.summary().state())) return "";
    const auto job = JobStore(context_.etcd).ReadJob(GetJobId(), GetEtcdDeadline());
    if (job.ok() && !job->has_controller && !job->IsFinal()) {
      const auto hosts = context_.hosts.GetLiveHosts(GetEtcdDeadline());
      if (hosts.ok()) return DescribeJobWait(record, *hosts);
    }
    const bool is_starting = !record.has_clones() && !record.has_ending_state();
    return record.wait_reason().empty() && is_starting
               ? "waiting for its controller to open the files and start the clones"
               : record.wait_reason();
  }

  absl::StatusOr<proto::JobRecord> WaitUntilFinal(bool is_kill) const {
    for (const TimePoint start_time = Clock::now();;) {
      FF_ASSIGN_OR_RETURN(proto::JobRecord record, SendRecord());
      if (IsFinalJobState(record.summary().state())) return record;
      if (is_kill && WaitsForSubmitter(record) &&
          Clock::now() >= start_time + GetSubmitterTimeout(record)) {
        FF_RETURN_IF_ERROR(TakeOverFromSubmitter());
      }
      const Duration interval =
          std::clamp((Clock::now() - start_time) / 20, kMinReadInterval, kMaxReadInterval);
      if (WaitForFdEvents(caller_.connection_fd, POLLIN, Clock::now() + interval)) {
        return absl::UnavailableError("the connection is closed");
      }
    }
  }

  absl::Status TakeOverFromSubmitter() const {
    const auto replace_submitter = [](StoredJob& job) {
      if (WaitsForSubmitter(job.record)) ReplaceSubmitter(job, GetUnixMicroseconds());
      return absl::OkStatus();
    };
    FF_RETURN_IF_ERROR(
        JobStore(context_.etcd)
            .UpdateJob(GetJobId(), /*lease_id=*/0, replace_submitter, GetEtcdDeadline())
            .status());
    host_.GetScheduler().WakeScheduler();
    return absl::OkStatus();
  }

  // The last record that it sends tells the client whether the output is fenced.
  absl::Status KillJob() const {
    FF_ASSIGN_OR_RETURN(proto::JobRecord record, SendRecord());
    const proto::JobSummary::State state = record.summary().state();
    const bool may_have_submitter = !record.summary().is_detached() &&
                                    (!IsFinalJobState(state) || record.is_submitter_replaced() ||
                                     state == proto::JobSummary::UNKNOWN);
    if (IsFinalJobState(state) && !may_have_submitter) return absl::OkStatus();
    spdlog::info("job_id={} killed by uid {}", GetJobId(), caller_.peer.uid);
    JobStore store(context_.etcd);
    if (may_have_submitter) FF_RETURN_IF_ERROR(store.PutKillRequest(GetJobId(), GetEtcdDeadline()));
    FF_RETURN_IF_ERROR(RequestKill(record));
    FF_ASSIGN_OR_RETURN(record, WaitUntilFinal(/*is_kill=*/true));
    if (may_have_submitter && !record.is_submitter_replaced() &&
        record.summary().state() != proto::JobSummary::UNKNOWN) {
      store.DeleteKillRequest(GetJobId(), GetEtcdDeadline()).IgnoreError();  // It also expires.
    }
    return absl::OkStatus();
  }

  absl::Status RequestKill(const proto::JobRecord& record) const {
    const ReplicatedFiles files(context_);
    const absl::StatusOr<proto::ReplicatedFile> secret_file =
        record.has_secret_spec() ? files.FindFile(GetSecretSpecName(GetJobId()))
                                 : proto::ReplicatedFile();
    const auto request_end = [](StoredJob& job) {
      if (job.revision != 0) {
        RequestJobEnd(job, proto::JobSummary::KILLED, kJobKillReason, GetUnixMicroseconds());
      }
      return absl::OkStatus();
    };
    FF_ASSIGN_OR_RETURN(const StoredJob job,
                        JobStore(context_.etcd)
                            .UpdateJob(GetJobId(), /*lease_id=*/0, request_end, GetEtcdDeadline()));
    if (job.revision == 0) return absl::OkStatus();  // It is archived or removed.
    if (job.IsFinal()) {
      if (secret_file.ok()) files.DeleteReplicasIfUnlisted(*secret_file);
      // Its fork can still await the confirmation.
      if (job.record.summary().state() == proto::JobSummary::SUCCEEDED) return absl::OkStatus();
    } else {
      CallHost(context_, job.record.controller_host_name(),
               &proto::JobHosts::Stub::NotifyController, MakeJobReference(GetJobId()),
               kNotifyTimeout)
          .IgnoreError();
      host_.GetScheduler().WakeScheduler();
    }
    return KillJobFork(context_.etcd, job.record.summary(), proto::ForkRecord::KILL_REQUEST);
  }

  JobHost& host_;
  const HostContext& context_;
  const JobCaller& caller_;
  const JobHistory history_{context_};
  JobCall call_;
};

}  // namespace

void AddJobService(JobHost& host, AdminOptions& options) {
  options.serve_job_call = [&host](int connection_fd, const PeerIdentity& peer,
                                   const std::string& container_id) {
    const JobCaller caller{connection_fd, peer, container_id};
    return JobSession(host, caller).ServeCall();
  };
  options.duties.pool_duties["job history"] = std::bind_front(&JobHost::RunPoolDuties, &host);
  options.duties.host_duties.emplace_back(std::bind_front(&JobHost::RunHostDuties, &host));
}

}  // namespace flockfork
