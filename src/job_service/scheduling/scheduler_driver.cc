#include "job_service/scheduling/scheduler_driver.h"

#include <spdlog/spdlog.h>

#include "base/thread_start.h"
#include "cluster/placement/placement.h"
#include "job_service/history/replicated_files.h"
#include "job_service/records/host_call.h"
#include "job_service/records/job_fork.h"
#include "job_service/records/job_store.h"
#include "job_service/records/peer_check.h"
#include "metrics/metrics.h"

namespace flockfork {
namespace {

using Stub = proto::JobHosts::Stub;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kCandidatePollInterval = 300ms;
constexpr Duration kCandidacyDuration = 5s;
constexpr Duration kStandbyWakeInterval = 1s;
constexpr size_t kStandbyCount = 2;
constexpr Duration kIdleTimeout = 2s;
// A scheduler that reaches no other host for this long leaves the role to the janitor's host.
constexpr Duration kIsolationTimeout = 8s;
constexpr Duration kResignationDuration = 15s;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kProbeTimeout = 400ms;

void ExportJobCounts(const JobCounts& counts) {
  GetMetrics().queued_jobs.Set(static_cast<double>(counts.queued_count));
  GetMetrics().running_jobs.Set(static_cast<double>(counts.running_count));
  GetMetrics().longest_job_wait_seconds.Set(static_cast<double>(counts.longest_wait_us) / 1e6);
}

absl::Status FailJob(const HostContext& context, const JobAction& action) {
  const ReplicatedFiles files(context);
  const auto secret_file = files.FindFile(GetSecretSpecName(action.job_id));
  const auto end_job = [&](StoredJob& job) {
    if (job.revision != action.revision || job.has_controller) return absl::CancelledError();
    RequestJobEnd(job, proto::JobSummary::FAILED, action.failure_reason, GetUnixMicroseconds());
    return absl::OkStatus();
  };
  FF_RETURN_IF_ERROR(JobStore(context.etcd)
                         .UpdateJob(action.job_id, /*lease_id=*/0, end_job, GetEtcdDeadline())
                         .status());
  if (secret_file.ok()) files.DeleteReplicasIfUnlisted(*secret_file);
  return absl::OkStatus();
}

// The job ends like that of a confined submitter, for which no daemon can act either.
absl::Status SkipCleanup(const HostContext& context, const JobAction& action) {
  const auto end_job = [&](StoredJob& job) {
    if (job.revision != action.revision || job.has_controller) return absl::CancelledError();
    job.record.clear_process_credentials();
    ReplaceSubmitter(job, GetUnixMicroseconds());
    return absl::OkStatus();
  };
  return JobStore(context.etcd)
      .UpdateJob(action.job_id, /*lease_id=*/0, end_job, GetEtcdDeadline())
      .status();
}

}  // namespace

SchedulerDriver::~SchedulerDriver() {
  thread_.StopThread();
  watch_.reset();
}

void SchedulerDriver::WakeScheduler() {
  const TimePoint now = Clock::now();
  if (candidacy_end_time_.exchange(now + kCandidacyDuration) <= now + kCandidatePollInterval) {
    thread_.RequestStep();
  }
}

TimePoint SchedulerDriver::RunStep() {
  running_actions_.remove_if([this](auto& item) {
    if (item.second.wait_for(0s) != std::future_status::ready) return false;
    if (const absl::Status status = item.second.get(); !status.ok()) {
      spdlog::debug("job_id={} scheduling failed: {}", item.first.job_id, status.ToString());
      scheduler_.HandleFailure(item.first, Clock::now());
      if (item.first.kind == JobAction::kStartController && absl::IsFailedPrecondition(status)) {
        scheduler_.HandleRefusal(item.first.host_name, std::string(status.message()));
      }
    }
    return true;
  });
  // This holds for a host that has been paused, before it learns of its successor.
  if (!context_.registry.HasLease() || context_.registry.GetLeaseId() != role_lease_id_) DropRole();
  absl::Status status = watch_ == nullptr ? UpdateRole() : ScheduleJobs();
  if (!status.ok()) spdlog::debug("the job scheduler failed: {}", status.ToString());
  if (watch_ != nullptr) return Clock::now() + kPollInterval;
  const bool is_candidate = !status.ok() || Clock::now() < candidacy_end_time_.load();
  return is_candidate ? Clock::now() + kCandidatePollInterval : TimePoint::max();
}

absl::Status SchedulerDriver::UpdateRole() {
  FF_ASSIGN_OR_RETURN(const etcd::KeyValue role,
                      JobStore(context_.etcd).ReadKey(kJobSchedulerKey, GetEtcdDeadline()));
  role_lease_id_ = context_.registry.GetLeaseId();
  if (role.mod_revision() == 0) {
    if (Clock::now() < next_candidacy_time_) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(const bool has_jobs,
                        JobStore(context_.etcd).HasUnfinishedJobs(GetEtcdDeadline()));
    if (!has_jobs) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(
        const bool is_elected,
        RunOperationIf(context_.etcd, RequireRevision(kJobSchedulerKey, 0),
                       MakePut(kJobSchedulerKey, context_.GetHostName(), role_lease_id_),
                       GetEtcdDeadline()));
    if (!is_elected) return absl::OkStatus();
  } else if (role.lease_id() != role_lease_id_) {
    return absl::OkStatus();
  }
  spdlog::info("this host now schedules jobs");
  last_peer_time_ = last_job_time_ = Clock::now();
  watch_ = context_.etcd.GetWatcher().WatchPrefix(kActiveJobPrefix, [this](const auto& update) {
    if (update.IsHeartbeat()) return;
    const absl::MutexLock lock(&mutex_);
    watch_updates_.push_back(update);
    thread_.RequestStep();
  });
  return absl::OkStatus();
}

void SchedulerDriver::DropRole() {
  watch_.reset();
  scheduler_ = {};
  ExportJobCounts({});
  const absl::MutexLock lock(&mutex_);
  watch_updates_.clear();
}

absl::Status SchedulerDriver::ResignRole() {
  DropRole();
  return RunOperations(context_.etcd, {MakeDelete(kJobSchedulerKey)}, GetEtcdDeadline()).status();
}

// A transaction writes a record before its controller's key, which a snapshot has first.
void SchedulerDriver::ApplyWatchUpdate(const WatchUpdate& update) {
  const TimePoint now = Clock::now();
  const auto apply_event = [&](const etcd::Event& event) {
    const std::string& key = event.entry().key();
    const std::string job_id = key.substr(key.rfind('/') + 1);
    const bool is_put = event.type() != etcd::Event::DELETE;
    if (key.starts_with(kJobControllerPrefix)) return scheduler_.SetController(job_id, is_put, now);
    absl::StatusOr<proto::JobRecord> record = DecodeRecord<proto::JobRecord>(event.entry());
    if (!is_put || !record.ok()) return scheduler_.RemoveJob(job_id);
    scheduler_.PutJob(*std::move(record), event.entry().mod_revision(), now);
  };
  if (update.is_snapshot) {
    scheduler_ = {};
    std::for_each(update.events.rbegin(), update.events.rend(), apply_event);
  } else {
    std::ranges::for_each(update.events, apply_event);
  }
}

absl::Status SchedulerDriver::ScheduleJobs() {
  absl::ReleasableMutexLock lock(&mutex_);
  const std::vector<WatchUpdate> updates = std::exchange(watch_updates_, {});
  lock.Release();
  for (const WatchUpdate& update : updates) ApplyWatchUpdate(update);

  if (scheduler_.HasJobs()) last_job_time_ = Clock::now();
  if (Clock::now() >= last_job_time_ + kIdleTimeout) {
    WakeScheduler();  // For a job that the watch has not shown yet.
    return ResignRole();
  }
  if (Clock::now() >= last_peer_time_.load() + kIsolationTimeout) {
    spdlog::warn(
        "this host cannot reach other hosts, and leaves the scheduling of jobs to another");
    next_candidacy_time_ = Clock::now() + kResignationDuration;
    return ResignRole();
  }
  const auto start_thread = [this](const JobAction& action, const auto& run) {
    return TryStartThread(
        [&] { running_actions_.emplace_back(action, std::async(std::launch::async, run)); });
  };
  if (scheduler_.HasJobs() && Clock::now() >= standby_wake_time_) {
    standby_wake_time_ = Clock::now() + kStandbyWakeInterval;
    ExportJobCounts(scheduler_.CountJobs(GetUnixMicroseconds()));
    FF_RETURN_IF_ERROR(start_thread({}, [this] { return WakeStandbys(); }));
  }
  if (Clock::now() < next_poll_time_ || !scheduler_.HasJobWithoutController()) {
    return absl::OkStatus();
  }
  const TimePoint start_time = Clock::now();
  FF_ASSIGN_OR_RETURN(PoolSnapshot pool, ReadPool());
  for (const JobAction& action : scheduler_.Poll(std::move(pool), Clock::now())) {
    FF_RETURN_IF_ERROR(start_thread(action, [this, action] { return RunAction(action); }));
  }
  // A large backlog takes at most a tenth of a core.
  next_poll_time_ = start_time + std::min<Duration>(10 * (Clock::now() - start_time), 500ms);
  return absl::OkStatus();
}

absl::StatusOr<PoolSnapshot> SchedulerDriver::ReadPool() const {
  FF_ASSIGN_OR_RETURN(
      const PoolActivity activity,
      ForkStore(context_.etcd).ReadPoolActivity(/*affinity_key=*/0, GetEtcdDeadline()));
  PoolSnapshot pool{.usage = SumPoolUsage(activity.forks), .now_unix_us = GetUnixMicroseconds()};
  FF_ASSIGN_OR_RETURN(pool.hosts,
                      context_.hosts.GetLiveHosts(GetEtcdDeadline(), activity.drain_revision));
  // A stall before this daemon's start can have cost the other hosts their leases.
  const TimePoint stall_time = std::max(context_.registry.GetLastExpiryTime(), creation_time_);
  pool.has_recent_stall = !context_.registry.HasLease() || stall_time > Clock::now() - kLeaseTtl;
  return pool;
}

absl::Status SchedulerDriver::RunAction(const JobAction& action) const {
  const proto::JobReference reference = MakeJobReference(action.job_id, action.revision);
  if (action.kind == JobAction::kStartController) {
    return CallHost(context_, action.host_name, &Stub::StartController, reference, kCallTimeout)
        .status();
  }
  if (action.kind == JobAction::kFailJob) return FailJob(context_, action);
  if (action.kind == JobAction::kSkipCleanup) return SkipCleanup(context_, action);
  // Tasks do not need etcd, so a job whose daemon has only lost its lease continues.
  if (const auto host = context_.hosts.FindKnownHost(action.host_name, GetEtcdDeadline());
      host.ok()) {
    const auto reply = CallHost(context_, *host, &Stub::NotifyController, reference, kProbeTimeout);
    if (reply.ok() && reply->has_controller()) return absl::AbortedError("its daemon answers");
  }
  const auto end_job = [&](StoredJob& job) {
    if (job.revision != action.revision || job.has_controller) return absl::CancelledError();
    if (action.kind == JobAction::kEndLostJob) {
      RequestJobEnd(job, proto::JobSummary::UNKNOWN,
                    absl::StrCat("the submitting host ", action.host_name, " was lost"),
                    GetUnixMicroseconds());
    }
    return absl::OkStatus();
  };
  FF_ASSIGN_OR_RETURN(
      const StoredJob job,
      JobStore(context_.etcd).UpdateJob(action.job_id, /*lease_id=*/0, end_job, GetEtcdDeadline()));
  // The job may have committed its output, so the fork's outcome is unknown too.
  return KillJobFork(context_.etcd, job.record.summary(), proto::ForkRecord::ABANDONED);
}

absl::Status SchedulerDriver::WakeStandbys() {
  FF_RETURN_IF_ERROR(CheckPeers(context_));
  last_peer_time_ = Clock::now();
  FF_ASSIGN_OR_RETURN(auto hosts, context_.hosts.GetLiveHosts(GetEtcdDeadline()));
  std::ranges::sort(hosts, {}, [](const auto& record) { return HashStably(record.host().name()); });
  size_t standby_count = 0;
  for (const proto::HostRecord& record : hosts) {
    if (record.host().name() != context_.GetHostName() &&
        CallHost(context_, record.host(), &Stub::WakeScheduler, {}, kCallTimeout).ok() &&
        ++standby_count == kStandbyCount) {
      break;
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
