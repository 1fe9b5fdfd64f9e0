#pragma once

#include <map>
#include <memory>
#include <set>

#include "job_service/history/file_repair.h"
#include "job_service/history/job_history.h"
#include "job_service/host/controller_session.h"
#include "job_service/scheduling/scheduler_driver.h"

namespace flockfork {

struct JobHostOptions {
  std::string guest_socket_path;
  // A controller would outlive the allocation, so such a host runs none.
  bool requires_slurm_allocation = false;
  // If this exceeds HistoryLimits::max_age, final jobs are kept as long as their forks.
  Duration max_fork_age{};
  Duration retry_timeout = kDefaultJobRetryTimeout;  // See job_rules.h.
};

// A daemon's part in the pool's jobs. Its threads are detached, so it must never be destroyed once
// its services are in use. Thread-safe.
class JobHost final : public proto::JobHosts::Service {
 public:
  JobHost(HostContext context, JobHostOptions options);

  const HostContext& GetContext() const { return context_; }
  const JobHostOptions& GetOptions() const { return options_; }
  SchedulerDriver& GetScheduler() { return scheduler_; }
  grpc::Service& GetReplicaService() { return replicas_; }

  // Serves an attached job's `map` until it ends.
  absl::Status ServeSubmitter(int socket_fd, const proto::JobRecord& record);

  // The janitor's work: wakes the scheduler, repairs files and compacts the history. Only one
  // thread may call it at a time.
  absl::Status RunPoolDuties(const std::stop_token& stop_token);
  // Each host calls it every few seconds, on one thread.
  void RunHostDuties();

  grpc::Status StartController(grpc::ServerContext* call, const proto::JobReference* request,
                               proto::JobHostReply* reply) override;
  grpc::Status NotifyController(grpc::ServerContext* call, const proto::JobReference* request,
                                proto::JobHostReply* reply) override;
  grpc::Status WakeScheduler(grpc::ServerContext* call, const proto::JobReference* request,
                             proto::JobHostReply* reply) override;
  grpc::Status ProbeDirectories(grpc::ServerContext* call, const proto::JobReference* request,
                                proto::JobHostReply* reply) override;

 private:
  // The job's ID, and the revision that the session claims. That is 0 for a submitter.
  using SessionKey = std::pair<std::string, int64_t>;

  // The session is listed for as long as the result exists. Returns null if `key` is in use.
  std::shared_ptr<ControllerSession> OpenSession(const SessionKey& key);
  void RunController(ControllerSession& session, int64_t revision) const;
  absl::StatusOr<proto::JobSpec> ReadSpec(const proto::JobRecord& record,
                                          proto::ReplicatedFile& secret_file) const;
  absl::StatusOr<std::unique_ptr<ControllerProcess>> StartProbe(const std::string& job_id) const;

  const HostContext context_;
  const JobHostOptions options_;
  ReplicaDirectory replicas_{context_.GetHostName(), context_.data_directory};
  SchedulerDriver scheduler_{context_};
  FileRepair file_repair_{context_};  // Of RunPoolDuties.
  TimePoint audit_time_;              // Of RunHostDuties.

  absl::Mutex mutex_;
  std::map<SessionKey, ControllerSession> sessions_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> probed_job_ids_ ABSL_GUARDED_BY(mutex_);  // Whose probe has not exited.
};

absl::Status MakeSlurmRefusal();

}  // namespace flockfork
