#include "job_service/host/job_host.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/thread_start.h"
#include "client/framing.h"
#include "job_service/history/file_audit.h"
#include "job_service/host/pool_faults.h"
#include "job_service/records/job_fork.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

constexpr Duration kAuditInterval = 20s;
// For a cleanup, which has few attempts. Covers the return of a spec's hosts after a power loss.
constexpr Duration kSpecReadTimeout = 150s;
constexpr Duration kSpecRetryInterval = 250ms;

}  // namespace

absl::Status MakeSlurmRefusal() {
  return absl::FailedPreconditionError(
      "with slurm.require_allocation, a job cannot outlive its allocation; omit --detach, and "
      "submit the command with sbatch");
}

JobHost::JobHost(HostContext context, JobHostOptions options)
    : context_(std::move(context)), options_(std::move(options)) {}

std::shared_ptr<ControllerSession> JobHost::OpenSession(const SessionKey& key) {
  const absl::MutexLock lock(&mutex_);
  const auto [entry, is_new] = sessions_.try_emplace(key, context_, key.first);
  if (!is_new) return nullptr;
  return {&entry->second, [this, key](const ControllerSession* /*session*/) {
            const absl::MutexLock erase_lock(&mutex_);
            sessions_.erase(key);
          }};
}

absl::Status JobHost::ServeSubmitter(int socket_fd, const proto::JobRecord& record) {
  const auto session = OpenSession({record.summary().job_id(), 0});
  if (session == nullptr) return absl::AlreadyExistsError("the job has another connection");
  session->ServeSubmitter(socket_fd, record, [this] { scheduler_.WakeScheduler(); });
  return absl::OkStatus();
}

absl::StatusOr<proto::JobSpec> JobHost::ReadSpec(const proto::JobRecord& record,
                                                 proto::ReplicatedFile& secret_file) const {
  const std::string& job_id = record.summary().job_id();
  proto::JobSpec spec;
  if (!record.summary().is_detached()) return spec;
  if (!record.has_secret_spec()) return JobStore(context_.etcd).ReadSpec(job_id, GetEtcdDeadline());
  const ReplicatedFiles files(context_);
  FF_ASSIGN_OR_RETURN(secret_file, files.FindFile(GetSecretSpecName(job_id)));
  FF_ASSIGN_OR_RETURN(const std::string content, files.ReadFile(secret_file));
  if (!spec.ParseFromString(content)) return absl::DataLossError("the job's spec is malformed");
  return spec;
}

void JobHost::RunController(ControllerSession& session, int64_t revision) const {
  const absl::StatusOr<proto::JobRecord> record =
      session.ClaimEpoch(revision, options_.retry_timeout);
  if (!record.ok()) return;
  spdlog::info("job_id={} epoch={} starts its controller", record->summary().job_id(),
               record->epoch());
  const bool is_killed = record->ending_state() == proto::JobSummary::KILLED;
  // Otherwise the fork fails with its task queue, whose daemon has seen the end of `map`.
  if (is_killed || !record->has_submitter_ended() || record->artifacts().is_committing()) {
    KillJobFork(context_.etcd, record->summary(),
                is_killed ? proto::ForkRecord::KILL_REQUEST : proto::ForkRecord::ABANDONED)
        .IgnoreError();
  }

  proto::ReplicatedFile secret_file;
  const auto run_process = [&]() -> absl::Status {
    const bool is_cleanup = record->has_ending_state();
    if (!is_cleanup) FF_RETURN_IF_ERROR(CheckJobReplicas(context_, *record));
    absl::StatusOr<proto::JobSpec> spec;
    for (const TimePoint deadline = Clock::now() + (is_cleanup ? kSpecReadTimeout : 0s);
         absl::IsUnavailable((spec = ReadSpec(*record, secret_file)).status()) &&
         Clock::now() < deadline;) {
      std::this_thread::sleep_for(kSpecRetryInterval);
    }
    proto::ControllerOrder order;
    *order.mutable_record() = *record;
    FF_ASSIGN_OR_RETURN(*order.mutable_spec(), std::move(spec));
    ControllerWatchdog watchdog(context_, *record);  // Its end must not delay that of the process.
    FF_ASSIGN_OR_RETURN(const auto process,
                        ControllerProcess::Start(options_.guest_socket_path, order));
    session.ServeProcess(*process, watchdog);
    return absl::OkStatus();
  };
  if (const absl::Status status = run_process(); !status.ok()) session.FailEpoch(status);
  ReplicatedFiles(context_).DeleteReplicasIfUnlisted(secret_file);
}

grpc::Status JobHost::StartController(grpc::ServerContext* /*call*/,
                                      const proto::JobReference* request,
                                      proto::JobHostReply* /*reply*/) {
  if (options_.requires_slurm_allocation) return ToGrpcStatus(MakeSlurmRefusal());
  if (!context_.registry.HasLease()) return {grpc::UNAVAILABLE, "the host has no lease"};
  const auto session = OpenSession({request->job_id(), request->revision()});
  if (session == nullptr) return grpc::Status::OK;
  return ToGrpcStatus(TryStartThread([&] {
    std::thread([this, session, revision = request->revision()] {
      RunController(*session, revision);
    }).detach();
  }));
}

grpc::Status JobHost::NotifyController(grpc::ServerContext* /*call*/,
                                       const proto::JobReference* request,
                                       proto::JobHostReply* reply) {
  const absl::MutexLock lock(&mutex_);
  for (auto entry = sessions_.lower_bound({request->job_id(), 0});
       entry != sessions_.end() && entry->first.first == request->job_id(); ++entry) {
    entry->second.RequestRead();
    reply->set_has_controller(true);
  }
  return grpc::Status::OK;
}

grpc::Status JobHost::WakeScheduler(grpc::ServerContext* /*call*/,
                                    const proto::JobReference* /*request*/,
                                    proto::JobHostReply* /*reply*/) {
  scheduler_.WakeScheduler();
  return grpc::Status::OK;
}

absl::StatusOr<std::unique_ptr<ControllerProcess>> JobHost::StartProbe(
    const std::string& job_id) const {
  FF_ASSIGN_OR_RETURN(const StoredJob job,
                      JobStore(context_.etcd).ReadJob(job_id, GetEtcdDeadline()));
  if (job.record.process_credentials().empty()) return MakeJobNotFoundError(job_id);
  proto::ReplicatedFile secret_file;
  FF_ASSIGN_OR_RETURN(const proto::JobSpec spec, ReadSpec(job.record, secret_file));
  proto::ControllerOrder order;
  order.set_is_probe(true);
  order.mutable_record()->set_process_credentials(job.record.process_credentials());
  *order.mutable_spec()->mutable_paths() = spec.paths();
  return ControllerProcess::Start(options_.guest_socket_path, order);
}

// A process that waits for a file system can outlast SIGKILL, so each job has one at a time.
grpc::Status JobHost::ProbeDirectories(grpc::ServerContext* /*call*/,
                                       const proto::JobReference* request,
                                       proto::JobHostReply* /*reply*/) {
  if (options_.requires_slurm_allocation) return ToGrpcStatus(MakeSlurmRefusal());
  absl::ReleasableMutexLock lock(&mutex_);
  const auto [entry, is_new] = probed_job_ids_.insert(request->job_id());
  if (!is_new) return {grpc::UNAVAILABLE, "an earlier probe has not ended"};
  lock.Release();
  std::shared_ptr<const std::string> job_id(&*entry, [this](const std::string* id) {
    const absl::MutexLock erase_lock(&mutex_);
    probed_job_ids_.erase(probed_job_ids_.find(*id));
  });
  std::promise<absl::Status> promise;
  std::future<absl::Status> outcome = promise.get_future();
  auto run_probe = [this, job_id = std::move(job_id), promise = std::move(promise)]() mutable {
    const auto process = StartProbe(*job_id);
    proto::JobUpdate update;
    promise.set_value(process.ok() ? ReceiveFrame((*process)->GetSocketFd(), update,
                                                  kMaxJobUpdateBytes, kDirectoryProbeTimeout)
                                   : process.status());
  };
  const absl::Status status = TryStartThread([&] { std::thread(std::move(run_probe)).detach(); });
  return ToGrpcStatus(status.ok() ? outcome.get() : status);
}

absl::Status JobHost::RunPoolDuties(const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(const bool has_jobs,
                      JobStore(context_.etcd).HasUnfinishedJobs(GetEtcdDeadline()));
  if (has_jobs) scheduler_.WakeScheduler();
  absl::Status status = file_repair_.RunPass(Clock::now(), stop_token);
  HistoryLimits limits;
  limits.max_age = std::max(limits.max_age, options_.max_fork_age);
  status.Update(JobHistory(context_, limits).CompactRecords(GetUnixMicroseconds(), stop_token));
  const int64_t expiry_unix_us = GetUnixMicroseconds() - ToMicroseconds(limits.max_age);
  status.Update(JobStore(context_.etcd).DeleteKillRequests(expiry_unix_us, GetEtcdDeadline()));
  return status;
}

void JobHost::RunHostDuties() {
  if (Clock::now() >= audit_time_ && AuditReplicatedFiles(context_).ok()) {
    audit_time_ = Clock::now() + kAuditInterval;
  }
}

}  // namespace flockfork
